package io.epochlog.groups.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class OffsetsLogFormatTest {
    @Test
    void refusesNewerFormatVersion() {
        ByteBuffer batch = OffsetsLogFormat.encodeBatches(new byte[0], 1, 0).getFirst();
        ByteBuffer value = MemoryRecords.readableRecords(batch.duplicate())
                .records()
                .iterator()
                .next()
                .value();
        value.put(value.position() + Integer.BYTES, (byte) 2);
        OffsetsLogFormat.Decoder decoder =
                new OffsetsLogFormat.Decoder((_, _) -> {}, _ -> {}, _ -> {}, List.of(), _ -> {});
        assertThatThrownBy(() -> decoder.decodeBatches(batch)).hasMessageContaining("has formatVersion=2");
    }
}
