package io.epochlog.server.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Keeps one principal from using all of {@code client.max.connections}. Its limit is a multiple of the connections that no principal
 * has, so one alone gets 97%, and the next gets 97% of the rest. Confined to the accepting thread.
 */
final class ConnectionShares {
    private static final long MAX_CONNECTIONS_PER_FREE_SLOT = 32;

    private final int maxConnectionCount;
    private final Map<SessionLink, String> principalsByLink = new HashMap<>();
    private final Map<String, Integer> countsByPrincipal = new HashMap<>();

    ConnectionShares(int maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
    }

    boolean isShareExhausted(String principal) {
        return getConnectionCount(principal)
                > MAX_CONNECTIONS_PER_FREE_SLOT * Math.max(0, maxConnectionCount - principalsByLink.size());
    }

    /** Returns whose idle connections a new one of {@code principal} may replace: those with more, largest first, and then itself. */
    List<String> listEvictablePrincipals(String principal) {
        int minCount = getConnectionCount(principal) + 2;
        Stream<String> largerPrincipals = countsByPrincipal.entrySet().stream()
                .filter(entry -> entry.getValue() >= minCount)
                .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
                .map(Map.Entry::getKey);
        return Stream.concat(largerPrincipals, Stream.of(principal)).toList();
    }

    int getConnectionCount(String principal) {
        return countsByPrincipal.getOrDefault(principal, 0);
    }

    void addLink(SessionLink link, String principal) {
        principalsByLink.put(link, principal);
        countsByPrincipal.merge(principal, 1, Integer::sum);
    }

    void removeLink(SessionLink link) {
        String principal = principalsByLink.remove(link);
        if (principal != null) {
            countsByPrincipal.computeIfPresent(principal, (_, count) -> count == 1 ? null : count - 1);
        }
    }
}
