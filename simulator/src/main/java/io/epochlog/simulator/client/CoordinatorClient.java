package io.epochlog.simulator.client;

import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.jspecify.annotations.Nullable;

/** Sends requests to the coordinator of one key, and repeats each after the errors that every stock client retries. */
final class CoordinatorClient {
    private static final Set<Errors> RETRIABLE_ERRORS = Set.of(
            Errors.NOT_COORDINATOR,
            Errors.COORDINATOR_NOT_AVAILABLE,
            Errors.COORDINATOR_LOAD_IN_PROGRESS,
            Errors.CONCURRENT_TRANSACTIONS,
            Errors.UNSTABLE_OFFSET_COMMIT);

    private final ClientActor actor;
    private final SimulatedClient client;
    private final FindCoordinatorRequestData lookup;
    private int brokerId = -1;

    CoordinatorClient(
            ClientActor actor, SimulatedClient client, FindCoordinatorRequest.CoordinatorType type, String key) {
        this.actor = actor;
        this.client = client;
        lookup = new FindCoordinatorRequestData().setKeyType(type.id()).setKey(key);
    }

    /** Does nothing without a connection to the coordinator. */
    void sendAbandonedRequest(ApiMessage request, int version) {
        client.sendAbandonedRequest(brokerId, request, version);
    }

    <R extends ApiMessage> void sendRequest(ApiMessage request, int version, Consumer<R> callback) {
        sendRequest(request, version, callback, null);
    }

    /** With {@code onFailure}, the request is sent only once, and that runs instead of a retry. */
    <R extends ApiMessage> void sendRequest(
            ApiMessage request, int version, Consumer<R> callback, @Nullable Runnable onFailure) {
        Runnable retry = () -> sendRequest(request, version, callback, onFailure);
        if (brokerId < 0) {
            client.<FindCoordinatorResponseData>sendRequest(client.pickBrokerId(), lookup, 3, response -> {
                brokerId = response != null && response.errorCode() == 0 ? response.nodeId() : -1;
                if (brokerId < 0) {
                    actor.retryAfterBackoff(retry);
                } else {
                    retry.run();
                }
            });
            return;
        }
        if (onFailure == null) {
            client.sendDelayedCopyAtRandom(brokerId, request, version);
        }
        client.<R>sendRequest(brokerId, request, version, response -> {
            if (response == null) {
                // Stock clients do so after every disconnect.
                client.refreshMetadata();
            }
            if (response == null || RETRIABLE_ERRORS.contains(TransactionRequests.readError(response))) {
                brokerId = -1;
                actor.retryAfterBackoff(onFailure == null ? retry : onFailure);
            } else {
                callback.accept(response);
            }
        });
    }
}
