package io.epochlog.kafka.session;

import io.epochlog.runtime.MemoryAccount;
import io.epochlog.runtime.Metrics;

/**
 * The bytes that clients' requests hold now. Each kind has its own share, so that one kind of client cannot stall
 * another: consumers that do not read leave the producers their memory. Each shard has its own, confined to its thread.
 *
 * @param requests unanswered requests; near the limit their connections are paused, and over it the largest holder is closed
 * @param appends Produce requests in progress; over the limit, producers are paused
 * @param largeRequests large requests, from their length prefix to their commit; further ones wait in the kernel
 * @param diskReads disk reads, until their records are encoded; further ones wait
 * @param responses responses that the kernel has not taken; they shorten further Fetch responses
 * @param mediumResponses the part of those in connections that hold at most 2 MiB; further Fetch responses of that size wait
 * @param fastLargeResponses the part in other connections whose previous large response left quickly, and that found largeResponses full
 * @param largeResponses the part in the remaining connections; further larger Fetch responses wait
 * @param cursors fetch sessions; over the limit, large ones end with their request
 * @param copiedRecords records that wait to be sent by another shard; over the limit, further responses get none
 */
public record MemoryBudget(
        MemoryAccount requests,
        MemoryAccount appends,
        MemoryAccount largeRequests,
        MemoryAccount diskReads,
        MemoryAccount responses,
        MemoryAccount mediumResponses,
        MemoryAccount fastLargeResponses,
        MemoryAccount largeResponses,
        MemoryAccount cursors,
        MemoryAccount copiedRecords) {
    /** A disk read transfers whole chunks, so it reserves this much however little it asks for. */
    public static final int MIN_DISK_READ_BYTES = 256 * 1024;

    /** How many connections may be at their own limit while producers are at theirs. */
    private static final int FULL_CONNECTION_COUNT = 4;

    /** Large requests stay well below the limit at which all producers are paused. */
    private static final int LARGE_REQUEST_DIVISOR = 4;

    private static final int RESPONSE_BYTES = 64 << 20;
    private static final int MEDIUM_RESPONSES_BYTES = 96 << 20;
    private static final int FAST_LARGE_RESPONSES_BYTES = 24 << 20;
    private static final int CURSOR_BYTES = 64 << 20;
    static final int MIN_FETCH_BYTES = 128 * 1024;
    private static final int FREE_BYTES_PER_FETCH_BYTE = 8;

    public static MemoryBudget createBudget(KafkaApiSettings settings, Metrics metrics) {
        MemoryBudget budget = new MemoryBudget(
                new MemoryAccount(settings.maxBrokerRequestBytes()
                        + FULL_CONNECTION_COUNT * (long) settings.maxConnectionBytes()),
                new MemoryAccount(settings.maxBrokerRequestBytes()),
                new MemoryAccount(settings.maxBrokerRequestBytes() / LARGE_REQUEST_DIVISOR),
                new MemoryAccount(settings.maxColdReadBytes()),
                new MemoryAccount(RESPONSE_BYTES),
                new MemoryAccount(MEDIUM_RESPONSES_BYTES),
                new MemoryAccount(FAST_LARGE_RESPONSES_BYTES),
                new MemoryAccount(RESPONSE_BYTES),
                new MemoryAccount(CURSOR_BYTES),
                new MemoryAccount(RESPONSE_BYTES));
        metrics.registerGauge(
                "kafka_produce_bytes_in_progress",
                "Bytes of Produce requests in progress",
                budget.appends::getUsedBytes);
        metrics.registerGauge(
                "kafka_disk_read_bytes_in_progress",
                "Bytes reserved for clients' disk reads",
                budget.diskReads::getUsedBytes);
        metrics.registerGauge(
                "kafka_unsent_response_bytes",
                "Bytes of responses that wait for their clients to read",
                budget.responses::getUsedBytes);
        metrics.registerGauge(
                "kafka_fetch_session_bytes", "Bytes that fetch sessions hold", budget.cursors::getUsedBytes);
        metrics.registerGauge(
                "kafka_copied_record_bytes",
                "Bytes of records that wait to be sent by another shard",
                budget.copiedRecords::getUsedBytes);
        return budget;
    }

    /**
     * Returns how much of {@code requestedBytes} the next Fetch response may hold. While responses are unsent that is a
     * fraction of the free bytes, so that a few clients which have stopped reading leave enough for the others.
     */
    public int limitFetchBytes(int requestedBytes) {
        long shareBytes = Math.max(MIN_FETCH_BYTES, responses.getFreeBytes() / FREE_BYTES_PER_FETCH_BYTE);
        return responses.getUsedBytes() == 0 ? requestedBytes : (int) Math.min(requestedBytes, shareBytes);
    }
}
