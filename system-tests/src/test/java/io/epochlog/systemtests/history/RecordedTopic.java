package io.epochlog.systemtests.history;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** The partitions of a recording's topic. The producers discover those that an operator adds. Thread-safe. */
final class RecordedTopic {
    private final String name;
    private final AtomicInteger partitionCount;

    RecordedTopic(String name, int initialPartitionCount) {
        this.name = name;
        partitionCount = new AtomicInteger(initialPartitionCount);
    }

    void raisePartitionCount(int count) {
        partitionCount.accumulateAndGet(count, Math::max);
    }

    List<TopicPartition> listPartitions() {
        return IntStream.range(0, partitionCount.get())
                .mapToObj(partition -> new TopicPartition(name, partition))
                .toList();
    }
}
