package io.epochlog.kafka.connection;

import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.DataOutputStreamWritable;
import org.apache.kafka.common.protocol.Writable;

/** Serializes a message as a list of arrays, so that responses can share the parts that were encoded in advance. */
public final class BlockListWriter extends DataOutputStreamWritable {
    private final List<byte[]> blocks = new ArrayList<>();
    private final ByteArrayOutputStream copiedBytes;

    BlockListWriter() {
        this(new ByteArrayOutputStream());
    }

    private BlockListWriter(ByteArrayOutputStream copiedBytes) {
        super(new DataOutputStream(copiedBytes));
        this.copiedBytes = copiedBytes;
    }

    /** Writes {@code block}, by reference if {@code target} allows that. It must never change afterwards. */
    public static void writeSharedBlock(Writable target, byte[] block) {
        if (target instanceof BlockListWriter writer) {
            writer.endCopiedBlock();
            writer.blocks.add(block);
        } else {
            target.writeByteArray(block);
        }
    }

    List<byte[]> finishBlocks() {
        endCopiedBlock();
        return blocks;
    }

    private void endCopiedBlock() {
        if (copiedBytes.size() > 0) {
            blocks.add(copiedBytes.toByteArray());
            copiedBytes.reset();
        }
    }
}
