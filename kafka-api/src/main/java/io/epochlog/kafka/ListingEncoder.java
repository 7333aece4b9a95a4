package io.epochlog.kafka;

import io.epochlog.groups.api.LargeListing;
import io.epochlog.kafka.connection.ResponseFrame;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.runtime.StepQueue;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.DataOutputStreamWritable;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Authorizes and serializes a {@link LargeListing} in steps, as blocks that the socket takes one at a time. Confined to the state thread. */
final class ListingEncoder {
    private static final int GROUPS_PER_STEP = 16;
    private static final int BLOCK_BYTES = 64 * 1024;
    private static final int MAX_HEADER_BYTES = 20;

    private final Exchange exchange;
    private final LargeListing listing;
    private final StepQueue steps;
    private final List<byte[]> blocks = new ArrayList<>();
    private final ByteArrayOutputStream openBlock = new ByteArrayOutputStream();
    private final Writable output = new DataOutputStreamWritable(new DataOutputStream(openBlock));
    private int groupCount;

    /** @param throttleTimeIndex the position of {@code throttle_time_ms} in the first block, or -1 in a version without it */
    private record BlockFrame(List<byte[]> blocks, int sizeBytes, int throttleTimeIndex) implements ResponseFrame {
        @Override
        public ResponseFrame tryAddThrottleTime(int throttleTimeMs) {
            if (throttleTimeIndex < 0) {
                return this;
            }
            List<byte[]> throttledBlocks = new ArrayList<>(blocks);
            throttledBlocks.set(
                    0,
                    ByteBuffer.wrap(blocks.getFirst().clone())
                            .putInt(throttleTimeIndex, throttleTimeMs)
                            .array());
            return new BlockFrame(throttledBlocks, sizeBytes, throttleTimeIndex);
        }

        @Override
        public int getMaxSizeBytes() {
            return sizeBytes;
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

    ListingEncoder(Exchange exchange, LargeListing listing, StepQueue steps) {
        this.exchange = exchange;
        this.listing = listing;
        this.steps = steps;
    }

    /** The last step completes the exchange. */
    void scheduleStep() {
        steps.submitStep(StepQueue.createStep(this::runStep));
    }

    private void runStep() {
        if (exchange.getSession().isClosed()) {
            completeExchange(null);
        } else if (listing.hasUnreadGroups()) {
            try {
                encodeGroups();
            } catch (RuntimeException exception) {
                exchange.getSession().getContext().failConnection(exchange.getSession(), exception);
                completeExchange(null);
                return;
            }
            scheduleStep();
        } else {
            completeExchange(buildFrame());
        }
    }

    private void completeExchange(@Nullable ResponseFrame frame) {
        listing.releaseMemory();
        exchange.completeWith(frame);
    }

    private void encodeGroups() {
        ListGroupsResponseData part = new ListGroupsResponseData().setGroups(listing.readGroups(GROUPS_PER_STEP));
        exchange.editResponse(part);
        ObjectSerializationCache cache = new ObjectSerializationCache();
        for (ListedGroup group : part.groups()) {
            // Fills the cache with the encoded strings.
            group.size(cache, exchange.getVersion());
            group.write(output, cache, exchange.getVersion());
            groupCount++;
        }
        if (openBlock.size() >= BLOCK_BYTES) {
            endBlock();
        }
    }

    private void endBlock() {
        blocks.add(openBlock.toByteArray());
        openBlock.reset();
    }

    private ResponseFrame buildFrame() {
        boolean flexible = ApiKeys.LIST_GROUPS.responseHeaderVersion(exchange.getVersion()) >= 1;
        ByteBufferAccessor header = new ByteBufferAccessor(ByteBuffer.allocate(MAX_HEADER_BYTES));
        header.writeInt(0); // The length, which is set below.
        header.writeInt(exchange.getCorrelationId());
        if (flexible) {
            header.writeUnsignedVarint(0); // No tagged fields in the header.
        }
        int throttleTimeIndex = -1;
        if (exchange.getVersion() >= 1) {
            throttleTimeIndex = header.buffer().position();
            header.writeInt(0); // throttle_time_ms
        }
        header.writeShort(Errors.NONE.code());
        if (flexible) {
            header.writeUnsignedVarint(groupCount + 1);
            output.writeUnsignedVarint(0); // No tagged fields after the groups.
        } else {
            header.writeInt(groupCount);
        }
        endBlock();
        ByteBuffer headerBytes = header.buffer().flip();
        int sizeBytes = Math.toIntExact(headerBytes.remaining()
                + blocks.stream().mapToLong(block -> block.length).sum());
        blocks.addFirst(Utils.toArray(headerBytes.putInt(0, sizeBytes - Integer.BYTES)));
        return new BlockFrame(blocks, sizeBytes, throttleTimeIndex);
    }
}
