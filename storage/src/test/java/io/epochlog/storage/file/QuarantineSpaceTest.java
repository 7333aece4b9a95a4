package io.epochlog.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.LogPosition;
import io.epochlog.storage.StoreFixture;
import io.epochlog.storage.common.FileIo;
import io.epochlog.storage.common.StorageSettings;
import io.epochlog.storage.quarantine.QuarantineWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy to quarantine that does not fit waits, and occupies no space meanwhile. */
class QuarantineSpaceTest {
    private static final long RESERVE_BYTES = StorageSettings.TINY.diskReserveBytes();

    private final StoreFixture fixture = StoreFixture.startStore(1);

    @ParameterizedTest(name = "hasStarted={0}")
    @ValueSource(booleans = {false, true})
    void truncationWaitsUntilItsCopyFits(boolean hasStarted) throws IOException {
        List<ByteBuffer> batches = appendLargeLog();
        fixture.getLog().truncate(new LogPosition(0, 0), true, () -> {});
        if (hasStarted) {
            fixture.waitUntil(() -> !fixture.listFiles(".batches").isEmpty());
        }
        setUsableBytes(2 * RESERVE_BYTES);
        fixture.simulation.runForMs(5_000);

        assertThat(fixture.listFiles(".batches")).isEmpty();
        assertThat(fixture.readLog(fixture.getLog())).isEqualTo(batches);

        setUsableBytes(6 * RESERVE_BYTES);
        fixture.waitUntil(() -> fixture.getLog().getLogEndOffset() == 0);
        assertThat(FileIo.getFileSize(
                        fixture.disk, fixture.listFiles(".batches").getFirst()))
                .isEqualTo(QuarantineWriter.HEADER_BYTES
                        + batches.stream().mapToLong(ByteBuffer::limit).sum());
    }

    @Test
    void deletionOfTheLogEndsTheWait() {
        appendLargeLog();
        setUsableBytes(2 * RESERVE_BYTES);
        fixture.loop.scheduleMs(5_000, () -> fixture.store.deleteLog(StoreFixture.PARTITION));

        fixture.awaitCompletion(done -> fixture.getLog().quarantineSuffix(0, done));

        assertThat(fixture.listFiles(".batches")).isEmpty();
    }

    @Test
    void shortTailIsCopiedIntoTheReserve() {
        long offset = appendLargeLog().size() - 1;
        setUsableBytes(RESERVE_BYTES / 8);

        fixture.awaitCompletion(done -> fixture.getLog().quarantineSuffix(offset, done));

        assertThat(fixture.listFiles(".batches")).hasSize(1);
    }

    @Test
    void concurrentCopiesShareTheFreeSpace() throws IOException {
        QuarantineSpace space = new QuarantineSpace(fixture.disk, 100);
        setUsableBytes(400);

        assertThat(space.tryAllocate("a", 200)).isTrue();
        assertThat(space.tryAllocate("b", 200)).isFalse();
        space.releaseAllocation("a");
        assertThat(space.tryAllocate("b", 200)).isTrue();
    }

    private List<ByteBuffer> appendLargeLog() {
        List<ByteBuffer> batches = fixture.appendEpoch(0, 4 * RESERVE_BYTES / 1_000, 1_000);
        fixture.evictCache();
        return batches;
    }

    private void setUsableBytes(long usableBytes) {
        fixture.disk.setCapacityBytes(fixture.disk.getUsedBytes() + usableBytes);
    }
}
