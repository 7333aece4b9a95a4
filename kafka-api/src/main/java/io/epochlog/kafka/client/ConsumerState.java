package io.epochlog.kafka.client;

import io.epochlog.runtime.Prefetchable;
import org.jspecify.annotations.Nullable;

/** What one connection's Fetch requests need to know of its earlier requests. Confined to the state thread. */
public final class ConsumerState implements Prefetchable {
    private static final long COMMIT_SERIES_PAUSE_MS = 30_000;
    private static final long LOOKUP_WINDOW_MS = 100;

    private long standaloneCommitCount;
    private long standaloneCommitMs;
    private final DivergedPositions divergedPositions = new DivergedPositions();
    private final RefreshLimiter refreshLimiter = new RefreshLimiter();
    private final ReplicaRedirects replicaRedirects = new ReplicaRedirects();
    private long lookupMs = Long.MIN_VALUE;
    private boolean hasFetchedSinceLookup = true;
    private boolean hasValidatedPosition;
    private @Nullable FetchState fetchState;

    /** What the Fetch handler keeps between the requests of a connection. */
    public interface FetchState extends Prefetchable {
        void handleClose();
    }

    @Override
    public int prefetchState() {
        return fetchState == null ? 0 : fetchState.prefetchState();
    }

    /** Call when a Metadata, ListOffsets or OffsetForLeaderEpoch request ends. */
    public void recordLookup(long nowMs) {
        lookupMs = nowMs;
        hasFetchedSinceLookup = fetchState == null;
    }

    /**
     * Records a Fetch request, and returns whether the client may have sent it before it acted on the latest lookup. That holds
     * for the first one however late it arrives, since a client can send it between two responses.
     */
    public boolean recordFetch(long nowMs) {
        boolean followsLookup = !hasFetchedSinceLookup || lookupMs > nowMs - LOOKUP_WINDOW_MS;
        hasFetchedSinceLookup = true;
        return followsLookup;
    }

    /** Call for each OffsetForLeaderEpoch request. */
    public void recordValidation() {
        hasValidatedPosition = true;
    }

    /** Returns whether the connection has carried a request that no admin client sends. */
    public boolean isConsumer() {
        return fetchState != null || hasValidatedPosition;
    }

    /** Returns null before the first Fetch request. */
    public @Nullable FetchState getFetchState() {
        return fetchState;
    }

    public void setFetchState(FetchState state) {
        fetchState = state;
    }

    public RefreshLimiter getRefreshLimiter() {
        return refreshLimiter;
    }

    public DivergedPositions getDivergedPositions() {
        return divergedPositions;
    }

    public ReplicaRedirects getReplicaRedirects() {
        return replicaRedirects;
    }

    public void handleClose() {
        if (fetchState != null) {
            fetchState.handleClose();
            fetchState = null;
        }
    }

    /** Notes an OffsetCommit without a member, and returns how many the connection has sent since its last long pause. */
    public long countStandaloneCommit(long nowMs) {
        standaloneCommitCount = nowMs - standaloneCommitMs < COMMIT_SERIES_PAUSE_MS ? standaloneCommitCount + 1 : 1;
        standaloneCommitMs = nowMs;
        return standaloneCommitCount;
    }
}
