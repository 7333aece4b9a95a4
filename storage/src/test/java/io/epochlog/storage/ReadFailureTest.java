package io.epochlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.storage.common.ReadPriority;
import io.epochlog.storage.common.ReadResult;
import io.epochlog.storage.producer.SequenceCheck;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which read errors count as damage, and the order in which reads run. */
class ReadFailureTest {
    private final StoreFixture fixture = StoreFixture.startStore(1);
    private final List<ByteBuffer> batches = fixture.appendEpoch(1, 10, 10);

    @BeforeEach
    void evictCache() {
        fixture.getLog().advanceHighWatermark(10);
        fixture.evictCache();
    }

    @Test
    void ioErrorThatDoesNotRepeatIsInvisible() {
        fixture.readLog(fixture.getLog());
        fixture.disk.getReadFaults().failNextReads(2);
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
        assertThat(fixture.getCount("damage_detections")).isZero();
    }

    @Test
    void lackOfFileDescriptorsIsTransient() {
        fixture.disk.getReadFaults().failNextOpens(1);
        assertThat(fixture.readFrom(fixture.getLog(), 0)).isEqualTo(ReadResult.Failure.TRANSIENT);
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);
        assertThat(fixture.getCount("damage_detections")).isZero();
    }

    @Test
    void producerLookupIsRepeatedAfterTransientFailures() {
        fixture.disk.getReadFaults().failNextOpens(5);
        assertThat(fixture.checkSequence(fixture.getLog(), 1, 0, 10, 1)).isEqualTo(new SequenceCheck.Next());
        assertThat(fixture.getCount("transient_read_failures")).isEqualTo(5);
        assertThat(fixture.getCount("damage_detections")).isZero();
    }

    @Test
    void persistentIoErrorIsDamage() {
        fixture.disk
                .getReadFaults()
                .addUnreadableRange(fixture.listFiles(".segment").getFirst(), 100, 1);
        assertThat(fixture.readFrom(fixture.getLog(), 0)).isEqualTo(ReadResult.Failure.DAMAGED);
        assertThat(fixture.getCount("damage_detections")).isEqualTo(1);
    }

    @Test
    void readDoesNotCreateMissingFile() throws IOException {
        String path = fixture.listFiles(".segment").getFirst();
        fixture.disk.delete(path);
        assertThat(fixture.readFrom(fixture.getLog(), 0)).isEqualTo(ReadResult.Failure.DAMAGED);
        assertThatThrownBy(() -> fixture.disk.readFile(path)).isInstanceOf(NoSuchFileException.class);
        assertThat(fixture.disk.exists(path)).isFalse();
    }

    @Test
    void readThatRetentionOvertakesIsDeleted() {
        ReadResult result = fixture.awaitResult(callback -> {
            fixture.getLog().read(0, 10, 1, ReadPriority.CONSUMER, callback);
            fixture.getLog().advanceLogStart(1);
        });
        assertThat(result).isEqualTo(ReadResult.Failure.DELETED);
    }

    @Test
    void waitingReadsRunInPriorityOrder() {
        List<ReadPriority> completed = new ArrayList<>();
        for (ReadPriority priority : List.of(ReadPriority.values()).reversed()) {
            fixture.getLog().read(0, 10, 1, priority, _ -> completed.add(priority));
        }
        fixture.waitUntil(() -> completed.size() == ReadPriority.values().length);
        assertThat(completed).containsExactly(ReadPriority.values());
    }
}
