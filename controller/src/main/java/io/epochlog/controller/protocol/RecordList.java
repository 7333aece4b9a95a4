package io.epochlog.controller.protocol;

import io.epochlog.metadata.MetadataRecord;
import io.epochlog.runtime.codec.Codec;
import java.util.List;

/** The payload of a delta or a snapshot chunk. It is encoded once for all brokers, and decoded only if needed. */
public record RecordList(List<MetadataRecord> records) {
    public static final Codec<RecordList> CODEC = Codec.deriveFrom(RecordList.class);
}
