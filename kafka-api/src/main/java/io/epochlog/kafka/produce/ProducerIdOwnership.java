package io.epochlog.kafka.produce;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.security.AccessGate;
import io.epochlog.kafka.session.Authentication;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Session;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.ProducerIdOwners;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.storage.record.BatchHeader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * On a broker with authentication, lets only one principal use a producer ID, so that no other can reuse its sequences or raise its
 * epoch. See {@link ProducerIdOwners}. No error makes a stock producer request another ID, so the broker claims the ID of a running
 * producer on its behalf. Confined to the state thread.
 */
public final class ProducerIdOwnership {
    /** For this long after the start of the binding, an unclaimed ID is accepted while its claim is on the way. */
    static final long GRACE_PERIOD_MS = TimeUnit.DAYS.toMillis(7);

    /** Until then, an unclaimed ID gets a retriable error. The final one therefore never answers the retry of a stored batch. */
    static final long CLAIM_PERIOD_MS = GRACE_PERIOD_MS + TimeUnit.DAYS.toMillis(1);

    private static final long RETRY_DELAY_MS = 1_000;
    private static final int MAX_CLAIMS_PER_REQUEST = 10_000;

    private final BrokerContext context;
    private final boolean enabled;
    private final Map<String, List<Long>> unsentIdsByPrincipal = new TreeMap<>();
    private final Set<Long> unsentIds = new HashSet<>();
    private final List<Runnable> unsentCallbacks = new ArrayList<>();
    private boolean requestInFlight;

    /** A barrier that a reply has shown to be stable. The image can show that later. */
    private long confirmedBarrier;

    public ProducerIdOwnership(BrokerContext context) {
        this.context = context;
        enabled = context.settings().security().authenticationRequired();
        if (enabled) {
            context.getLoop().repeatEveryMs(RETRY_DELAY_MS, this::sendRequest);
        }
    }

    /** Returns the lowest counter value that this broker may issue. */
    long getFirstProducerId() {
        MetadataRecord.StartProducerIdBinding start = getOwners().start();
        return enabled && start != null ? start.firstProducerId() : 0;
    }

    /** Returns the tag of the client's new IDs, or null until its principal has an index. */
    @Nullable
    Integer findTag(Authentication authentication) {
        if (!usesIndexes()) {
            return ProducerIdTags.hashPrincipal(authentication.findAuthenticatedPrincipal());
        }
        MetadataRecord.PutPrincipalIndex entry =
                getOwners().indexesByPrincipal().get(getPrincipal(authentication));
        // R16: a recovery could assign an index that is not stable to another principal.
        return entry != null
                        && entry.barrier()
                                <= Math.max(
                                        confirmedBarrier,
                                        context.getImage().getHistory().stableBarrier())
                ? entry.index()
                : null;
    }

    /** Returns a thread-safe test for the IDs that this broker could issue to the client. */
    LongPredicate createOwnerTest(Authentication authentication) {
        if (!usesIndexes()) {
            return _ -> true;
        }
        Integer index = findTag(authentication);
        long firstProducerId = getFirstProducerId();
        return producerId -> index != null && ProducerIdTags.decodeIndex(producerId, firstProducerId) == index;
    }

    /** Runs {@code callback} after the controller's reply or a timeout. Returns false instead if all indexes are assigned. */
    boolean requestIndex(Authentication authentication, @Nullable Runnable callback) {
        String principal = getPrincipal(authentication);
        if (!getOwners().canIndexPrincipal(principal)) {
            return false;
        }
        unsentIdsByPrincipal.putIfAbsent(principal, new ArrayList<>());
        if (callback != null) {
            unsentCallbacks.add(callback);
        }
        sendRequest();
        return true;
    }

    /** Returns why the client of {@code session} may not write under {@code producerId}, or null. */
    @Nullable
    ApiError findRefusal(long producerId, Session session) {
        Authentication authentication = session.getAuthentication();
        if (!enabled
                || producerId == BatchHeader.NO_PRODUCER_ID
                || producerId == authentication.getVerifiedProducerId()) {
            return null;
        }
        if (ProducerIdTags.isRestoreId(producerId)) {
            return AccessGate.mayAlterCluster(context, session) ? null : ProduceErrors.RESERVED_PRODUCER_ID;
        }
        ProducerIdOwners owners = getOwners();
        MetadataRecord.StartProducerIdBinding start = owners.start();
        if (start == null) {
            context.shards()
                    .getSharedState()
                    .setLastUnboundBatchMs(context.getLoop().getMonotonicMs());
            return matchesHash(producerId, authentication) ? null : refuseIfImageIsCurrent(producerId, authentication);
        }
        int ownerIndex = owners.indexesByClaimedId()
                .getOrDefault(producerId, ProducerIdTags.decodeIndex(producerId, start.firstProducerId()));
        if (ownerIndex == ProducerIdTags.NO_TAG) {
            return matchesHash(producerId, authentication)
                    ? claimId(producerId, authentication, start.timeMs())
                    : ProduceErrors.FOREIGN_PRODUCER_ID;
        }
        MetadataRecord.PutPrincipalIndex entry = owners.indexesByPrincipal().get(getPrincipal(authentication));
        if (entry != null && entry.index() == ownerIndex) {
            authentication.setVerifiedProducerId(producerId);
            return null;
        }
        return entry == null && ownerIndex >= owners.indexesByPrincipal().size()
                ? refuseIfImageIsCurrent(producerId, authentication)
                : ProduceErrors.FOREIGN_PRODUCER_ID;
    }

    /** Another broker may have issued the ID under an index that this image lacks. */
    private ApiError refuseIfImageIsCurrent(long producerId, Authentication authentication) {
        if (producerId == authentication.getProducerIdOfLastRefresh()) {
            return ProduceErrors.FOREIGN_PRODUCER_ID;
        }
        context.refresher().refreshImage(imageCurrent -> {
            if (imageCurrent) {
                authentication.setProducerIdOfLastRefresh(producerId);
            }
        });
        return ProduceErrors.UNCONFIRMED_PRODUCER_ID;
    }

    private @Nullable ApiError claimId(long producerId, Authentication authentication, long startTimeMs) {
        long bindingAgeMs = Math.min(
                context.getLoop().getWallClockMs() - startTimeMs,
                context.getLoop().getMonotonicMs()
                        - context.shards().getSharedState().getLastUnboundBatchMs());
        if (bindingAgeMs >= CLAIM_PERIOD_MS) {
            return ProduceErrors.UNBOUND_PRODUCER_ID;
        }
        String principal = getPrincipal(authentication);
        if (unsentIds.size() < MAX_CLAIMS_PER_REQUEST
                && getOwners().canClaimId(producerId)
                && getOwners().canIndexPrincipal(principal)
                && unsentIds.add(producerId)) {
            unsentIdsByPrincipal
                    .computeIfAbsent(principal, _ -> new ArrayList<>())
                    .add(producerId);
        }
        return bindingAgeMs < GRACE_PERIOD_MS ? null : ProduceErrors.UNCONFIRMED_PRODUCER_ID;
    }

    private void sendRequest() {
        if (requestInFlight
                || !usesIndexes()
                || (unsentIdsByPrincipal.isEmpty() && getOwners().start() != null)) {
            return;
        }
        requestInFlight = true;
        var request = new ControllerRequest.BindProducerIds(new TreeMap<>(unsentIdsByPrincipal));
        List<Runnable> callbacks = List.copyOf(unsentCallbacks);
        unsentIdsByPrincipal.clear();
        unsentIds.clear();
        unsentCallbacks.clear();
        context.sendToController(request, 0, reply -> {
            requestInFlight = false;
            for (String principal : request.claimedIdsByPrincipal().keySet()) {
                MetadataRecord.PutPrincipalIndex entry =
                        getOwners().indexesByPrincipal().get(principal);
                if (entry != null && reply instanceof ControllerReply.Success) {
                    confirmedBarrier = Math.max(confirmedBarrier, entry.barrier());
                }
            }
            callbacks.forEach(Runnable::run);
            if (!unsentCallbacks.isEmpty()) {
                sendRequest();
            }
        });
    }

    private boolean usesIndexes() {
        return enabled && context.getImage().getFeatureVersion() >= FeatureVersion.V4;
    }

    private ProducerIdOwners getOwners() {
        return context.getImage().getSecurity().getProducerIdOwners();
    }

    private static boolean matchesHash(long producerId, Authentication authentication) {
        int tag = ProducerIdTags.decodeTag(producerId);
        return tag == ProducerIdTags.NO_TAG
                || tag == ProducerIdTags.hashPrincipal(authentication.findAuthenticatedPrincipal());
    }

    private static String getPrincipal(Authentication authentication) {
        return Objects.requireNonNull(authentication.findPrincipal());
    }
}
