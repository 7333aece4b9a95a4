package io.epochlog.kafka.session;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.runtime.FeatureVersion;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An administrative change that has not reached the controller. Its client may have given up and continued through another
 * broker, for example by creating a deleted topic again, so an outdated change is dropped. Confined to the state thread.
 */
public final class PendingChange {
    /** Clients send shorter timeouts to mean that they do not wait for the result. */
    private static final long MIN_OUTDATED_AGE_MS = 1_000;

    private final BrokerContext context;
    private final Exchange exchange;
    private final ArrivalTracker.Arrival arrival;
    private final int timeoutMs;
    private final List<String> topicNames;

    /** For a request that has no timeout and names no topic. */
    public PendingChange(Exchange exchange) {
        this(exchange, 0, Stream.empty());
    }

    /** Call it when the handler starts. A {@code timeoutMs} that is not positive never expires. */
    public PendingChange(Exchange exchange, int timeoutMs, Stream<String> topicNames) {
        this.exchange = exchange;
        this.timeoutMs = timeoutMs;
        this.topicNames = topicNames.filter(Objects::nonNull).toList();
        context = exchange.getSession().getContext();
        arrival = exchange.getArrival();
    }

    /** Closes the connection of an outdated change, because that is what makes a client that still waits send it again. */
    public void runUnlessOutdated(Consumer<Boolean> change) {
        runUnlessOutdated(change, _ -> exchange.getSession().closeConnection());
    }

    /**
     * Refreshes the image, and passes to {@code change} whether that succeeded, or to {@code onDropped} why the change is
     * outdated. Neither runs if the client has disconnected.
     */
    public void runUnlessOutdated(Consumer<Boolean> change, Consumer<String> onDropped) {
        context.refresher().refreshImage(imageCurrent -> {
            if (exchange.getSession().isClosed()) {
                return;
            }
            String reason = findDropReason();
            if (reason == null) {
                change.accept(imageCurrent);
            } else {
                context.refusals()
                        .recordRefusal(
                                RefusalLog.Kind.OUTDATED,
                                () -> "dropped a change from " + exchange.describeClient() + ": " + reason);
                onDropped.accept(reason);
            }
        });
    }

    private @Nullable String findDropReason() {
        for (String name : topicNames) {
            Topic topicAtArrival = arrival.image().findTopic(name);
            Topic topic = context.getImage().findTopic(name);
            if (topicAtArrival != null && topic != null && !topic.id().equals(topicAtArrival.id())) {
                return "topic=" + name + " was deleted and created again while the request waited";
            }
        }
        long ageMs = context.getLoop().getMonotonicMs() - arrival.timeMs();
        if (ageMs < MIN_OUTDATED_AGE_MS) {
            return null;
        }
        if (timeoutMs > 0 && ageMs >= timeoutMs) {
            return "the request waited for up to " + ageMs + " ms, and has timeoutMs=" + timeoutMs;
        }
        return countChanges(context.getImage()) == countChanges(arrival.image())
                ? null
                : "the request waited for up to " + ageMs + " ms, in which another change took effect";
    }

    /** Barriers count operators' changes but not failovers. Feature version 1 has none. */
    private static long countChanges(MetadataImage image) {
        return image.getFeatureVersion() >= FeatureVersion.V2
                ? image.getHistory().lastBarrier()
                : image.getIndex();
    }
}
