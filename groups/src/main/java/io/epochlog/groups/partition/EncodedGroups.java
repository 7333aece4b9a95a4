package io.epochlog.groups.partition;

import io.epochlog.runtime.codec.Codec;
import io.epochlog.runtime.codec.WireReader;
import io.epochlog.runtime.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.utils.Utils;

/**
 * The summaries of an offsets partition's groups. They stay encoded, since the collector would otherwise copy several objects for
 * each group while a listing waits. Each of the immutable {@code blocks} holds whole summaries, and at least one.
 */
public record EncodedGroups(int groupCount, List<byte[]> blocks) {
    public static final EncodedGroups EMPTY = new EncodedGroups(0, List.of());

    /** The format of a {@code List} of records with four strings. It must be the last part of its message. */
    public static final Codec<EncodedGroups> CODEC = new Codec<>() {
        @Override
        public void write(WireWriter writer, EncodedGroups groups) {
            writer.writeLong(groups.groupCount());
            groups.blocks().forEach(writer::writeEncoded);
        }

        @Override
        public EncodedGroups read(WireReader reader) {
            int groupCount = reader.readCount();
            return groupCount == 0
                    ? EMPTY
                    : new EncodedGroups(groupCount, List.of(Utils.toArray(reader.readRemainingBytes())));
        }
    };

    static final class Builder {
        private static final int BLOCK_BYTES = 64 * 1024;

        private final List<byte[]> blocks = new ArrayList<>();
        private final WireWriter writer = new WireWriter(128);
        private int groupCount;

        void addGroup(ListedGroup group) {
            groupCount++;
            writer.writeString(group.groupId())
                    .writeString(group.protocolType())
                    .writeString(group.groupState())
                    .writeString(group.groupType());
            if (writer.getSize() >= BLOCK_BYTES) {
                endBlock();
            }
        }

        EncodedGroups buildGroups() {
            if (writer.getSize() > 0) {
                endBlock();
            }
            return new EncodedGroups(groupCount, List.copyOf(blocks));
        }

        private void endBlock() {
            blocks.add(Utils.toArray(writer.toBuffer()));
            writer.reset();
        }
    }

    public long getSizeBytes() {
        return blocks.stream().mapToLong(block -> block.length).sum();
    }

    public List<WireReader> createBlockReaders() {
        return blocks.stream()
                .map(block -> new WireReader(ByteBuffer.wrap(block)))
                .toList();
    }

    /** Takes an element of {@link #createBlockReaders}. */
    public static ListedGroup readGroup(WireReader blockReader) {
        return new ListedGroup()
                .setGroupId(blockReader.readString())
                .setProtocolType(blockReader.readString())
                .setGroupState(blockReader.readString())
                .setGroupType(blockReader.readString());
    }
}
