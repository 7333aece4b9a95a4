package io.epochlog.storage.scrub;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.storage.ReplicatedStores;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.common.StorageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScrubTest {
    private final ReplicatedStores replicas = new ReplicatedStores(1, 2, StorageSettings.TINY);
    private final StoreFixture fixture = replicas.getStore(0);

    @Test
    void findsAndRepairsDamageOncePerInterval() throws IOException {
        replicas.commitEpoch(1, 80, 40);
        replicas.evictCaches();
        fixture.waitUntil(() -> fixture.getCount("scrub_passes") == 1);
        assertThat(fixture.getCount("scrub_bytes")).isEqualTo(fixture.getLog().getSizeBytes());
        replicas.flipBit(0, 30, 700);
        fixture.simulation.runForMs(1_000);
        replicas.restartStore(0);
        fixture.node.shiftWallClock(Duration.ofDays(13).toMillis());
        fixture.simulation.runForMs(5_000);
        assertThat(fixture.getCount("scrub_passes")).isEqualTo(1);
        assertThat(Duration.ofSeconds(readGauge("last_pass_age_seconds")).toDays())
                .isEqualTo(13);
        fixture.node.shiftWallClock(Duration.ofDays(1).toMillis());
        fixture.waitUntil(() -> fixture.getCount("scrub_passes") == 2 && fixture.getCount("repairs") == 1);
        assertThat(readGauge("last_pass_age_seconds")).isZero();
        assertThat(readGauge("interval_seconds")).isEqualTo(Duration.ofDays(14).toSeconds());
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(replicas.batches);
    }

    @Test
    void continuesPassAfterRestart() {
        replicas.commitEpoch(1, 100, 50_000);
        replicas.evictCaches();
        long sizeBytes = fixture.getLog().getSizeBytes();
        fixture.waitUntil(() -> fixture.getCount("scrub_bytes") > sizeBytes / 2);
        assertThat(readGauge("progress_percent")).isBetween(50L, 60L);
        replicas.restartStore(0);
        long earlierBytes = fixture.getCount("scrub_bytes");
        long savedPercent = readGauge("progress_percent");
        assertThat(savedPercent).isBetween(10L, 60L);
        fixture.waitUntil(() -> fixture.getCount("scrub_passes") == 1);
        assertThat(fixture.getCount("scrub_bytes") - earlierBytes).isEqualTo(sizeBytes * (100 - savedPercent) / 100);
    }

    @Test
    void unusableStateFileStartsNewPass() throws IOException {
        replicas.evictCaches();
        fixture.waitUntil(() -> fixture.disk.exists("scrub"));
        fixture.disk.replaceFile("scrub", ByteBuffer.allocate(100));
        replicas.restartStore(0);
        fixture.simulation.runForMs(3_000);
        assertThat(fixture.getCount("scrub_passes")).isEqualTo(2);
    }

    private long readGauge(String name) {
        return fixture.node.getMetrics().readGauge("storage_scrub_" + name);
    }
}
