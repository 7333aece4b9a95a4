package io.epochlog.testkit;

import io.epochlog.runtime.disk.ProofFile;
import java.nio.ByteBuffer;

/** A {@link ProofFile} in the memory of a {@link SimulatedNode}. */
public final class SimulatedProofFile implements ProofFile {
    private byte[] bytes = new byte[0];

    @Override
    public ByteBuffer readContent() {
        return ByteBuffer.wrap(bytes).asReadOnlyBuffer();
    }

    @Override
    public void writeContent(ByteBuffer content) {
        bytes = new byte[content.remaining()];
        content.get(bytes);
    }

    @Override
    public void clearContent() {
        bytes = new byte[0];
    }
}
