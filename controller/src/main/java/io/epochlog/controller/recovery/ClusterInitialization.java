package io.epochlog.controller.recovery;

import io.epochlog.controller.protocol.InitializationMessage;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import io.epochlog.runtime.network.PeerNetwork;
import io.epochlog.runtime.network.PeerService;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * The command {@code cluster init}: repeats its request to all controllers until one has a committed cluster ID. Confined to the
 * state thread.
 */
public final class ClusterInitialization {
    private static final long ROUND_TIMEOUT_MS = 5_000;
    private static final long RETRY_DELAY_MS = 50;

    private final EventLoop loop;
    private final PeerNetwork network;
    private final Map<Integer, Endpoint> controllers;
    private final long timeoutMs;
    private final long deadlineMs;
    private final CompletableFuture<Result> result;
    private boolean proposed;

    /** {@code created} is false if the cluster existed before the command. */
    public record Result(UUID clusterId, boolean created) {}

    private ClusterInitialization(
            EventLoop loop,
            PeerNetwork network,
            Map<Integer, Endpoint> controllers,
            long timeoutMs,
            CompletableFuture<Result> result) {
        this.loop = loop;
        this.network = network;
        this.controllers = controllers;
        this.timeoutMs = timeoutMs;
        this.result = result;
        deadlineMs = loop.getMonotonicMs() + timeoutMs;
    }

    /** Any thread may call this. The result fails with an {@link OperatorException}. */
    public static CompletableFuture<Result> initializeCluster(
            EventLoop loop, PeerNetwork network, Map<Integer, Endpoint> controllers, long timeoutMs) {
        CompletableFuture<Result> result = new CompletableFuture<>();
        loop.execute(() -> new ClusterInitialization(loop, network, controllers, timeoutMs, result).sendRequests());
        return result;
    }

    private void sendRequests() {
        new QueryRound<>(loop, InitializationMessage.CODEC, Math.min(timeoutMs, ROUND_TIMEOUT_MS), this::handleAnswers)
                .sendQuery(network, controllers, PeerService.INITIALIZATION, new InitializationMessage.Initialize());
    }

    private void handleAnswers(Map<Integer, InitializationMessage> answers) {
        proposed |= answers.containsValue(new InitializationMessage.Proposed());
        for (InitializationMessage answer : answers.values()) {
            if (answer instanceof InitializationMessage.Initialized(UUID clusterId)) {
                result.complete(new Result(clusterId, proposed));
                return;
            }
            if (answer instanceof InitializationMessage.Refused(String reason)) {
                result.completeExceptionally(new OperatorException("no cluster was created: " + reason));
                return;
            }
        }
        if (loop.getMonotonicMs() < deadlineMs) {
            loop.scheduleMs(RETRY_DELAY_MS, this::sendRequests);
        } else {
            result.completeExceptionally(new OperatorException(describeTimeout(answers)));
        }
    }

    private String describeTimeout(Map<Integer, InitializationMessage> answers) {
        StringJoiner text = new StringJoiner("; ").add("no controller has a cluster ID after timeoutMs=" + timeoutMs);
        new TreeMap<>(controllers).forEach((controllerId, endpoint) -> {
            InitializationMessage answer = answers.get(controllerId);
            if (answer == null) {
                text.add("controller " + controllerId + " at " + endpoint + " does not answer");
            } else if (answer instanceof InitializationMessage.NotReady notReady && notReady.reason() != null) {
                text.add(notReady.reason());
            }
        });
        return text.add("start all controllers, and repeat the command").toString();
    }
}
