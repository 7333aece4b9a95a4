package io.epochlog.replication.protocol;

import io.epochlog.replication.protocol.FollowerMessage.Departure;
import io.epochlog.replication.protocol.FollowerMessage.EpochLookup;
import io.epochlog.replication.protocol.FollowerMessage.Fetch;
import io.epochlog.replication.protocol.FollowerMessage.FetchStart;
import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;

/**
 * Encodes like the derived codec of {@link FollowerMessage}, but a {@link Fetch} without reflection or boxing. Every
 * session sends one for each commit.
 */
final class FetchCodec implements Codec<FollowerMessage> {
    private final Codec<FollowerMessage> derivedCodec = Codec.deriveFrom(FollowerMessage.class);
    private final Codec<Departure> departureCodec = Codec.deriveFrom(Departure.class);
    private final Codec<EpochLookup> lookupCodec = Codec.deriveFrom(EpochLookup.class);
    private final Codec<FetchStart> startCodec = Codec.deriveFrom(FetchStart.class);

    @Override
    public void write(WireWriter writer, FollowerMessage message) {
        if (!(message instanceof Fetch fetch)) {
            derivedCodec.write(writer, message);
            return;
        }
        writer.writeLong(FollowerMessage.FETCH_TAG);
        departureCodec.writeList(writer, fetch.departures());
        lookupCodec.writeList(writer, fetch.lookups());
        startCodec.writeList(writer, fetch.starts());
        writer.writeLong(fetch.durableResponseCount())
                .writeLong(fetch.liveLimitBytes())
                .writeLong(fetch.catchUpLimitBytes())
                .writeLong(fetch.probeSequence())
                .writeBoolean(fetch.diskFull());
    }

    @Override
    public FollowerMessage read(WireReader reader) {
        if (!reader.skipIfNext(FollowerMessage.FETCH_TAG)) {
            return derivedCodec.read(reader);
        }
        return new Fetch(
                departureCodec.readList(reader),
                lookupCodec.readList(reader),
                startCodec.readList(reader),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readBoolean());
    }
}
