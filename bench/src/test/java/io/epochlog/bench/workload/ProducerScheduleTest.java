package io.epochlog.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.epochlog.bench.TestWorkloads;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Test;

class ProducerScheduleTest {
    @Test
    void arrivalsArePoissonAtTheProducersShareOfTheRate() {
        List<RecordIdentity> records = takeAll(0);
        assertThat((double) records.size()).isCloseTo(15_000, within(500.0));
        long longGapCount = IntStream.range(1, records.size())
                .filter(index -> records.get(index).intendedTimeUs()
                                - records.get(index - 1).intendedTimeUs()
                        > 2000)
                .count();
        assertThat((double) longGapCount / records.size()).isCloseTo(Math.exp(-1), within(0.02));
    }

    @Test
    void burstsMultiplyTheRate() {
        List<RecordIdentity> records = takeAll(0, "burst=10:1:9");
        double burstCount = (double) records.stream()
                .filter(record -> record.intendedTimeUs() % 10_000_000 < 1_000_000)
                .count();
        assertThat(burstCount).isCloseTo(13_500, within(500.0));
        assertThat(records.size() - burstCount).isCloseTo(13_500, within(500.0));
    }

    @Test
    void firstBurstBeginsAtItsStartTime() {
        Map<Long, Long> countsByWindow = takeAll(0, "burst=1000:10:3", "burst_start_s=10").stream()
                .collect(Collectors.groupingBy(record -> record.intendedTimeUs() / 10_000_000, Collectors.counting()));
        assertThat(countsByWindow.get(0L)).isCloseTo(5_000L, within(300L));
        assertThat(countsByWindow.get(1L)).isCloseTo(15_000L, within(500L));
        assertThat(countsByWindow.get(2L)).isCloseTo(5_000L, within(300L));
    }

    @Test
    void rateStepsRaiseTheRateOfEachMeasuredWindow() {
        Map<Long, Long> countsByWindow = takeAll(
                        0,
                        "producer_count=1",
                        "brokers=1",
                        "rate_per_broker=1000",
                        "rate_step_per_broker=500",
                        "warmup_s=0",
                        "duration_s=30")
                .stream()
                .collect(Collectors.groupingBy(record -> record.intendedTimeUs() / 10_000_000, Collectors.counting()));
        assertThat(countsByWindow).hasSize(3);
        countsByWindow.forEach((index, count) -> assertThat(count).isCloseTo(10_000 + 5_000 * index, within(500L)));
    }

    @Test
    void postponedRecordIsDueAtTheGivenTimeAndKeepsItsSequence() {
        ProducerSchedule schedule = new ProducerSchedule(TestWorkloads.createWorkload(), 0);
        RecordIdentity first = schedule.takeNext();
        schedule.postponeTo(5_000_000);
        RecordIdentity second = schedule.takeNext();
        assertThat(second.intendedTimeUs()).isEqualTo(5_000_000);
        assertThat(second.sequence()).isEqualTo(first.sequence() + 1);
    }

    @Test
    void keysFollowZipfAndSizesFollowTheirWeights() {
        List<RecordIdentity> records = takeAll(0, "zipf_exponent=1", "value_sizes=50:3,500:1");
        Map<Integer, Long> keyCounts =
                records.stream().collect(Collectors.groupingBy(RecordIdentity::keyIndex, Collectors.counting()));
        assertThat((double) keyCounts.get(0) / keyCounts.get(3)).isCloseTo(4, within(0.6));
        assertThat((double) records.stream()
                                .filter(record -> record.valueSize() == 500)
                                .count()
                        / records.size())
                .isCloseTo(0.25, within(0.02));
    }

    @Test
    void fleetConsumersCanReceiveTheHottestPartition() {
        Workload fleet = WorkloadParser.parseFile(Path.of("workloads/fleet.properties"), Map.of());
        ProducerSchedule schedule = new ProducerSchedule(fleet, 0);
        int sampleCount = 100_000;
        long hottestCount = Collections.max(IntStream.range(0, sampleCount)
                .mapToObj(_ -> schedule.takeNext().partitionIndex())
                .collect(Collectors.groupingBy(index -> index, Collectors.counting()))
                .values());
        double topicRate = fleet.traffic().rate() / fleet.topology().topicCount();
        assertThat(topicRate * hottestCount / sampleCount).isCloseTo(2_480, within(150.0));
        assertThat(fleet.clients().consumerProperties())
                .as("the default of 64 KiB carries this rate only below a round trip of 40 ms")
                .containsEntry("receive.buffer.bytes", "-1");
    }

    @Test
    void producerStaysOnItsTopicAndPartitionsLikeTheJavaClient() {
        // Topic 1 of 2 has three of the seven partitions.
        assertThat(takeAll(1, "topics=2", "partitions_per_broker=7"))
                .allSatisfy(record -> assertThat(record.partitionIndex())
                        .isEqualTo(2 * BuiltInPartitioner.partitionForKey(RecordCodec.encodeKey(record.keyIndex()), 3)
                                + 1));
    }

    @Test
    void scheduleDependsOnlyOnSeedAndProducer() {
        assertThat(takeAll(0)).isEqualTo(takeAll(0)).isNotEqualTo(takeAll(0, "seed=2"));
        assertThat(takeAll(1).getFirst().intendedTimeUs())
                .isNotEqualTo(takeAll(0, "seed=2").getFirst().intendedTimeUs());
    }

    private static List<RecordIdentity> takeAll(int producerIndex, String... overrides) {
        ProducerSchedule schedule = new ProducerSchedule(TestWorkloads.createWorkload(overrides), producerIndex);
        List<RecordIdentity> records = new ArrayList<>();
        while (schedule.getNextTimeUs() != ProducerSchedule.FINISHED) {
            records.add(schedule.takeNext());
        }
        return records;
    }
}
