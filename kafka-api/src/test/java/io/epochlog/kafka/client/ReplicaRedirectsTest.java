package io.epochlog.kafka.client;

import static io.epochlog.kafka.client.ReplicaRedirects.MAX_BACKOFF_MS;
import static io.epochlog.kafka.client.ReplicaRedirects.MAX_PARTITION_COUNT;
import static io.epochlog.kafka.client.ReplicaRedirects.MIN_BACKOFF_MS;
import static io.epochlog.kafka.client.ReplicaRedirects.RETENTION_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.PartitionId;
import java.util.UUID;
import org.junit.jupiter.api.Test;

final class ReplicaRedirectsTest {
    private final ReplicaRedirects redirects = new ReplicaRedirects();

    @Test
    void backoffOfAStalledConsumerIsBounded() {
        for (long nowMs = 0; nowMs < 20 * MAX_BACKOFF_MS; nowMs += MAX_BACKOFF_MS) {
            assertThat(tryRedirect(0, 1, nowMs)).isTrue();
            assertThat(tryRedirect(0, 1, nowMs)).isFalse();
        }
        assertThat(tryRedirect(0, 1, 20 * MAX_BACKOFF_MS - 1)).isFalse();
    }

    @Test
    void backoffOfAnIdlePartitionDoesNotGrow() {
        for (long nowMs = 0; nowMs < 5 * MIN_BACKOFF_MS; nowMs += MIN_BACKOFF_MS) {
            assertThat(tryRedirect(0, 0, nowMs)).isTrue();
            assertThat(tryRedirect(0, 0, nowMs)).isFalse();
        }
    }

    @Test
    void furtherPartitionsStayWithTheLeaderUntilAnEntryIsOld() {
        for (int index = 0; index < MAX_PARTITION_COUNT; index++) {
            assertThat(tryRedirect(index, 1, 0)).isTrue();
        }

        assertThat(tryRedirect(MAX_PARTITION_COUNT, 1, RETENTION_MS - 1)).isFalse();
        assertThat(tryRedirect(MAX_PARTITION_COUNT, 1, RETENTION_MS)).isTrue();
    }

    private boolean tryRedirect(int partitionIndex, long highWatermark, long nowMs) {
        return redirects.tryRedirect(new PartitionId(new UUID(1, 1), partitionIndex), 0, highWatermark, nowMs);
    }
}
