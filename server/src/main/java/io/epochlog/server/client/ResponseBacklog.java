package io.epochlog.server.client;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * One socket's responses that wait as shared blocks, and copies of those that follow them. The socket takes them one slice at
 * a time, so a slow reader of a shared response holds only one slice of its own. Confined to the socket's loop.
 */
final class ResponseBacklog {
    /** The largest TCP segment, so that larger writes would save system calls but no packets. */
    static final int SLICE_BYTES = 64 * 1024;

    private record Response(List<byte[]> blocks, long sharedBytes, long copiedBytes) {}

    private final SharedBlocks sharedBlocks;
    private final Queue<Response> responses = new ArrayDeque<>(2);
    private long sharedBytes;
    private long copiedBytes;

    /** The next byte of the first response. */
    private int blockIndex;

    private int blockPosition;

    ResponseBacklog(SharedBlocks sharedBlocks) {
        this.sharedBlocks = sharedBlocks;
    }

    boolean isEmpty() {
        return responses.isEmpty();
    }

    /** Returns the full size of the shared responses that are not completely taken. */
    long getSharedBytes() {
        return sharedBytes;
    }

    /** Like {@link #getSharedBytes}, for the other responses. */
    long getCopiedBytes() {
        return copiedBytes;
    }

    void addSharedResponse(List<byte[]> blocks) {
        addResponse(new Response(
                blocks, blocks.stream().mapToLong(block -> block.length).sum(), 0));
    }

    /** Copies the remaining bytes of {@code source}. */
    void addCopiedResponse(ByteBuffer source) {
        int sizeBytes = source.remaining();
        List<byte[]> blocks = new ArrayList<>();
        while (source.hasRemaining()) {
            blocks.add(new byte[Math.min(SLICE_BYTES, source.remaining())]);
            source.get(blocks.getLast());
        }
        addResponse(new Response(blocks, 0, sizeBytes));
    }

    /** Moves the next bytes to {@code target}, until it is full or the backlog is empty. */
    void takeBytes(ByteBuffer target) {
        while (!responses.isEmpty() && target.hasRemaining()) {
            List<byte[]> blocks = responses.element().blocks();
            while (blockIndex < blocks.size() && target.hasRemaining()) {
                byte[] block = blocks.get(blockIndex);
                int length = Math.min(block.length - blockPosition, target.remaining());
                target.put(block, blockPosition, length);
                blockPosition += length;
                if (blockPosition == block.length) {
                    blockIndex++;
                    blockPosition = 0;
                }
            }
            if (blockIndex == blocks.size()) {
                removeFirstResponse();
            }
        }
    }

    void discardResponses() {
        while (!responses.isEmpty()) {
            removeFirstResponse();
        }
    }

    private void addResponse(Response response) {
        responses.add(response);
        sharedBytes += response.sharedBytes();
        copiedBytes += response.copiedBytes();
        sharedBlocks.retainBlocks(response.blocks());
    }

    private void removeFirstResponse() {
        Response response = responses.remove();
        sharedBytes -= response.sharedBytes();
        copiedBytes -= response.copiedBytes();
        sharedBlocks.releaseBlocks(response.blocks());
        blockIndex = 0;
        blockPosition = 0;
    }
}
