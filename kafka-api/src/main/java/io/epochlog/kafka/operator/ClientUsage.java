package io.epochlog.kafka.operator;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The requests of one client from one address, with their sizes and those of their responses. */
public record ClientUsage(ClientName name, String address, long requestCount, long requestBytes, long responseBytes) {
    /** A request takes a broker about as long as moving this many bytes. */
    private static final long BYTES_PER_REQUEST = 4_096;

    /** Sums the entries of each client and address, and returns the {@code maxCount} busiest. */
    public static List<ClientUsage> selectBusiest(Stream<ClientUsage> entries, int maxCount) {
        return entries
                .collect(Collectors.toMap(
                        usage -> Map.entry(usage.name, usage.address),
                        usage -> usage,
                        ClientUsage::addUsage,
                        LinkedHashMap::new))
                .values()
                .stream()
                .sorted(Comparator.comparingLong(
                        usage -> -(usage.requestCount * BYTES_PER_REQUEST + usage.requestBytes + usage.responseBytes)))
                .limit(maxCount)
                .toList();
    }

    /** Returns the amounts per second, if these took {@code durationMs}. */
    public ClientUsage convertToRates(long durationMs) {
        return new ClientUsage(
                name,
                address,
                requestCount * 1_000 / durationMs,
                requestBytes * 1_000 / durationMs,
                responseBytes * 1_000 / durationMs);
    }

    private ClientUsage addUsage(ClientUsage other) {
        return new ClientUsage(
                name,
                address,
                requestCount + other.requestCount,
                requestBytes + other.requestBytes,
                responseBytes + other.responseBytes);
    }
}
