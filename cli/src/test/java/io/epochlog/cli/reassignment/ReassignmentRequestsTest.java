package io.epochlog.cli.reassignment;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Constructor;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterPartitionReassignmentsResult;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

final class ReassignmentRequestsTest {
    private static final int PARTITION_COUNT = 60_000;
    private static final int MAX_REQUEST_ENTRIES = 50_000;
    private static final int MAX_ENTRIES_PER_PARTITION = 18;

    @Test
    void everyRequestStaysBelowTheEntryLimit() throws Exception {
        List<Integer> requestSizes = new ArrayList<>();
        Constructor<AlterPartitionReassignmentsResult> resultConstructor =
                AlterPartitionReassignmentsResult.class.getDeclaredConstructor(Map.class);
        resultConstructor.setAccessible(true);
        Admin admin = (Admin) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Admin.class}, (_, _, arguments) -> {
                    Map<?, ?> request = (Map<?, ?>) arguments[0];
                    requestSizes.add(request.size());
                    return resultConstructor.newInstance(request.keySet().stream()
                            .collect(Collectors.toMap(key -> key, _ -> KafkaFuture.completedFuture(null))));
                });
        Map<TopicPartition, Optional<NewPartitionReassignment>> moves = IntStream.range(0, PARTITION_COUNT)
                .boxed()
                .collect(Collectors.toMap(
                        index -> new TopicPartition("events", index),
                        _ -> Optional.of(new NewPartitionReassignment(List.of(0, 1, 2)))));

        ReassignmentRequests.startReassignments(admin, moves);
        assertThat(ReassignmentRequests.cancelReassignments(admin, moves.keySet()))
                .isEqualTo(PARTITION_COUNT);

        assertThat(requestSizes).allMatch(size -> size * MAX_ENTRIES_PER_PARTITION <= MAX_REQUEST_ENTRIES);
        assertThat(requestSizes.stream().mapToInt(size -> size).sum()).isEqualTo(2 * PARTITION_COUNT);
    }
}
