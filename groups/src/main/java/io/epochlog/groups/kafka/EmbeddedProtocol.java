package io.epochlog.groups.kafka;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/** Parses the subscriptions and assignments that classic consumers embed in their requests, at a bounded cost. */
public final class EmbeddedProtocol {
    /** A name of two bytes becomes several objects. */
    public static final int MAX_NAME_COUNT = 20_000;

    private EmbeddedProtocol() {}

    private static final class BoundedReader extends ByteBufferAccessor {
        private int nameCount;

        BoundedReader(byte[] bytes) {
            super(ByteBuffer.wrap(bytes));
        }

        @Override
        public String readString(int length) {
            if (++nameCount > MAX_NAME_COUNT) {
                throw new InvalidRequestException(
                        "a subscription or assignment has more than " + MAX_NAME_COUNT + " topic names");
            }
            return super.readString(length);
        }
    }

    /** Returns null if {@code bytes} are malformed, and throws INVALID_REQUEST if they have too many names. */
    public static @Nullable ConsumerProtocolSubscription parseSubscription(byte[] bytes) {
        return parseMessage(
                bytes, new ConsumerProtocolSubscription(), ConsumerProtocolSubscription.HIGHEST_SUPPORTED_VERSION);
    }

    /** Reads only the fields of version 0, since kafka-go declares version 1 and sends no others. A malformed subscription has none. */
    public static List<String> parseTopicNames(byte[] subscriptionBytes) {
        ConsumerProtocolSubscription subscription =
                parseMessage(subscriptionBytes, new ConsumerProtocolSubscription(), 0);
        return subscription == null ? List.of() : subscription.topics();
    }

    /** A malformed subscription has none. */
    static Stream<TopicPartition> parseOwnedPartitions(byte[] subscriptionBytes) {
        return Optional.ofNullable(parseSubscription(subscriptionBytes)).stream()
                .flatMap(subscription -> subscription.ownedPartitions().stream())
                .flatMap(topic -> topic.partitions().stream().map(index -> new TopicPartition(topic.topic(), index)));
    }

    public static @Nullable ConsumerProtocolAssignment parseAssignment(byte[] bytes) {
        return bytes.length == 0
                ? new ConsumerProtocolAssignment()
                : parseMessage(
                        bytes, new ConsumerProtocolAssignment(), ConsumerProtocolAssignment.HIGHEST_SUPPORTED_VERSION);
    }

    private static <T extends ApiMessage> @Nullable T parseMessage(byte[] bytes, T message, int maxVersion) {
        try {
            BoundedReader reader = new BoundedReader(bytes);
            short version = (short) Math.min(reader.readShort(), maxVersion);
            if (version < 0) {
                return null;
            }

            message.read(reader, version);
            return message;
        } catch (InvalidRequestException exception) {
            throw exception;
        } catch (RuntimeException _) {
            return null;
        }
    }
}
