package io.epochlog.server.client;

import io.epochlog.kafka.connection.ClientConnection;
import io.epochlog.kafka.connection.ClientSession;
import io.epochlog.kafka.connection.ResponseFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** Answers a request with its content. A request of one byte is a command; one of four bytes names a response size. */
final class EchoSession implements ClientSession {
    static final byte CLOSE = 1;
    static final byte PAUSE = 2;
    static final byte FAIL_DECODING = 3;
    static final byte RECORD = 4;
    static final byte FAIL_ENCODING = 5;
    static final byte SEND_OVERSIZED = 6;
    static final byte SEND_SHARED = 7;

    /** Like {@link #SEND_SHARED}, in blocks that no other response has. */
    static final byte SEND_UNSHARED = 8;

    /** The response to {@link #SEND_SHARED}. It exceeds the kernel's socket buffers. */
    static final byte[] SHARED_CONTENT = createSharedContent();

    /** The admission of a request of this size causes events. */
    static final int REPORTED_REQUEST_BYTES = 1_000_001;

    private static final int MAX_UNSENT_BYTES = 512 * 1024;
    private static final List<byte[]> SHARED_BLOCKS = splitSharedContent();

    private final ClientConnection connection;
    private final Consumer<Object> eventHandler;
    private boolean writable = true;
    private boolean reportingAdmission;

    EchoSession(ClientConnection connection, Consumer<Object> eventHandler) {
        this.connection = connection;
        this.eventHandler = eventHandler;
    }

    @Override
    public Runnable decodeRequest(ByteBuffer frame) {
        if (frame.remaining() == Integer.BYTES) {
            return () -> sendResponse(new Frame(ByteBuffer.allocate(frame.getInt(0))));
        }
        if (!frame.hasRemaining()) {
            return connection::close;
        }
        if (frame.remaining() > 1) {
            return () -> sendResponse(new Frame(frame));
        }
        return switch (frame.get(0)) {
            case CLOSE -> connection::close;
            case PAUSE ->
                () -> {
                    connection.setReadingPaused(true);
                    eventHandler.accept(connection);
                };
            case RECORD -> () -> eventHandler.accept("request");
            case FAIL_ENCODING -> () -> sendResponse(new UnencodableFrame());
            case SEND_OVERSIZED -> () -> sendResponse(new OversizedFrame());
            case SEND_SHARED -> () -> sendResponse(new BlockFrame(SHARED_BLOCKS));
            case SEND_UNSHARED -> () -> sendResponse(new BlockFrame(splitSharedContent()));
            default -> throw new IllegalArgumentException("expected");
        };
    }

    @Override
    public void handleUnsentBytes(long sizeBytes) {
        if (writable != sizeBytes < MAX_UNSENT_BYTES) {
            writable = !writable;
            eventHandler.accept(writable ? "writable" : "unwritable");
        }
    }

    @Override
    public void handleUnsentSharedBytes(long sizeBytes) {
        eventHandler.accept(sizeBytes > 0 ? "shared unsent" : "shared sent");
    }

    /** Takes some of the requests that are echoed. */
    @Override
    public boolean tryHandleInPlace(ByteBuffer frame) {
        if (frame.remaining() <= Integer.BYTES || frame.remaining() % 2 == 0) {
            return false;
        }
        sendResponse(new Frame(frame));
        return true;
    }

    private void sendResponse(ResponseFrame frame) {
        connection.send(frame);
        connection.flushResponses();
    }

    @Override
    public void admitLargeRequest(int sizeBytes, boolean resumed, Runnable onAdmitted) {
        reportingAdmission = sizeBytes == REPORTED_REQUEST_BYTES;
        if (reportingAdmission) {
            eventHandler.accept(resumed ? "resumed" : "admitted");
        }
        onAdmitted.run();
    }

    @Override
    public void suspendLargeRequest() {
        if (reportingAdmission) {
            eventHandler.accept("suspended");
        }
    }

    @Override
    public void handleClose() {
        eventHandler.accept("closed");
    }

    private static byte[] createSharedContent() {
        byte[] content = new byte[12 << 20];
        new Random(1).nextBytes(content);
        return content;
    }

    /** The first block is the length prefix. Others are empty, or longer than a slice. */
    private static List<byte[]> splitSharedContent() {
        List<byte[]> blocks = new ArrayList<>();
        blocks.add(
                ByteBuffer.allocate(Integer.BYTES).putInt(SHARED_CONTENT.length).array());
        int[] lengths = {1_344, 0, 100_000, 1};
        for (int position = 0; position < SHARED_CONTENT.length; position += blocks.getLast().length) {
            int endPosition = Math.min(SHARED_CONTENT.length, position + lengths[blocks.size() % lengths.length]);
            blocks.add(Arrays.copyOfRange(SHARED_CONTENT, position, endPosition));
        }
        return blocks;
    }

    private record BlockFrame(List<byte[]> blocks) implements ResponseFrame {
        @Override
        public int getMaxSizeBytes() {
            return Integer.BYTES + SHARED_CONTENT.length;
        }

        @Override
        public void writeTo(ByteBuffer target) {
            blocks.forEach(target::put);
        }

        @Override
        public List<byte[]> encodeSharedBlocks() {
            return blocks;
        }
    }

    /** Like a Kafka message with a field that the client's version lacks: it has a size, but cannot be written. */
    private record UnencodableFrame() implements ResponseFrame {
        @Override
        public int getMaxSizeBytes() {
            return Integer.BYTES;
        }

        @Override
        public void writeTo(ByteBuffer target) {
            throw new UnsupportedOperationException("expected");
        }
    }

    private record OversizedFrame() implements ResponseFrame {
        @Override
        public int getMaxSizeBytes() {
            return SessionLink.MAX_RESPONSE_BYTES + 1;
        }

        @Override
        public void writeTo(ByteBuffer target) {
            target.putInt(0);
        }
    }

    record Frame(ByteBuffer content) implements ResponseFrame {
        @Override
        public int getMaxSizeBytes() {
            return Integer.BYTES + content.remaining();
        }

        @Override
        public void writeTo(ByteBuffer target) {
            target.putInt(content.remaining()).put(content.duplicate());
        }
    }
}
