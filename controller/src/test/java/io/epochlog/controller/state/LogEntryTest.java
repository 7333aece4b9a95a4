package io.epochlog.controller.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.codec.WireWriter;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class LogEntryTest {
    @Test
    void refusesEntryAndSnapshotOfNewerFormatVersion() {
        ByteBuffer bytes =
                new WireWriter(16).writeLong(FeatureVersion.LATEST + 1).toBuffer();
        assertThatThrownBy(() -> LogEntry.decodeEntry(bytes.duplicate()))
                .hasMessageContaining("formatVersion=" + (FeatureVersion.LATEST + 1));
        assertThatThrownBy(() -> ControllerState.restoreFrom(bytes))
                .hasMessageContaining("formatVersion=" + (FeatureVersion.LATEST + 1));
    }
}
