package io.epochlog.controller.state;

import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.disk.WalPosition;
import io.epochlog.runtime.codec.Since;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the controller keeps about a broker beyond the image. It outlives the broker's removal, so that incarnation
 * numbers never repeat.
 *
 * @param registration the latest registration
 * @param losses those of shard 0
 * @param declaredLost whether an operator declared the latest incarnation lost
 * @param endedIncarnations incarnations that are proven or declared to acknowledge no more writes
 * @param movedIncarnation the latest incarnation that began on another host than a predecessor that may still run, or 0
 * @param furtherStores by shard index above 0. Use {@link #findStore}, which also covers shard 0
 */
public record BrokerEvidence(
        Registration registration,
        Losses losses,
        boolean declaredLost,
        boolean decommissioning,
        @Since(4) @Nullable IncarnationRange endedIncarnations,
        @Since(4) long movedIncarnation,
        @Since(4) Map<Integer, Store> furtherStores) {
    public BrokerEvidence(Registration registration, Losses losses, boolean declaredLost, boolean decommissioning) {
        this(registration, losses, declaredLost, decommissioning, null, 0, Map.of());
    }

    public BrokerEvidence withEndedIncarnations(IncarnationRange value) {
        return new BrokerEvidence(
                registration, losses, declaredLost, decommissioning, value, movedIncarnation, furtherStores);
    }

    public BrokerEvidence withMovedIncarnation(long value) {
        return new BrokerEvidence(
                registration, losses, declaredLost, decommissioning, endedIncarnations, value, furtherStores);
    }

    public BrokerEvidence withDeclaredLost(boolean value) {
        return new BrokerEvidence(
                registration, losses, value, decommissioning, endedIncarnations, movedIncarnation, furtherStores);
    }

    public BrokerEvidence withDecommissioning(boolean value) {
        return new BrokerEvidence(
                registration, losses, declaredLost, value, endedIncarnations, movedIncarnation, furtherStores);
    }

    /** Returns null if the latest registration has no such shard, or if its store has never reported. */
    public @Nullable Store findStore(int shardIndex) {
        return shardIndex == 0
                ? new Store(registration.directoryId(), registration.firstProvenIncarnation(), losses)
                : furtherStores.get(shardIndex);
    }

    /**
     * R8: the evidence about the store of one shard. Each store can be emptied, restored or replaced by itself, so none is
     * evidence for another.
     *
     * @param directoryId {@link #UNKNOWN_DIRECTORY_ID} until the store's first report after a recovery
     * @param firstProvenIncarnation the latest incarnation that began without this store's proof
     */
    public record Store(UUID directoryId, long firstProvenIncarnation, Losses losses) {
        public static final UUID UNKNOWN_DIRECTORY_ID = new UUID(0, 0);

        /**
         * Returns whether every restart after {@code incarnation} was proven. The store then holds all that this incarnation
         * synced, apart from the {@link #losses}, and no process but the latest runs on it.
         */
        public boolean isProvenSince(long incarnation) {
            return incarnation >= firstProvenIncarnation;
        }
    }

    /**
     * {@code processId} and {@code sequence} identify the message that created {@code incarnation}. {@code directoryId} and
     * {@code firstProvenIncarnation} are those of shard 0's {@link Store}.
     *
     * @param firstProvenIncarnation the latest incarnation that began without proof. 0, as below feature version 4, stands for {@code incarnation}
     * @param hostId null if it is unknown
     */
    public record Registration(
            long incarnation,
            UUID processId,
            int sequence,
            UUID directoryId,
            @Since(4) long firstProvenIncarnation,
            @Since(4) @Nullable String hostId) {
        public Registration {
            firstProvenIncarnation = firstProvenIncarnation == 0 ? incarnation : firstProvenIncarnation;
        }

        /** Creates a registration without proof. */
        public Registration(long incarnation, UUID processId, int sequence, UUID directoryId) {
            this(incarnation, processId, sequence, directoryId, incarnation, null);
        }
    }

    /**
     * The latest incarnations that registered with data missing.
     *
     * @param diskIncarnation for an empty, old or wholly damaged disk; 0 if none
     * @param partitionIncarnations for damage to single partitions, kept while it affects a recorded ISR member
     * @param replacedDirectories kept while a recorded ISR member ran on them; they override the other components
     */
    public record Losses(
            long diskIncarnation,
            Map<PartitionId, Long> partitionIncarnations,
            @Since(3) List<ReplacedDirectory> replacedDirectories) {
        public Losses(long diskIncarnation, Map<PartitionId, Long> partitionIncarnations) {
            this(diskIncarnation, partitionIncarnations, List.of());
        }

        /** Returns whether the broker lost data of the partition after it was the member {@code incarnation}. */
        public boolean hasLossAfter(PartitionId partitionId, long incarnation) {
            for (ReplacedDirectory directory : replacedDirectories) {
                if (directory.containsIncarnation(incarnation)) {
                    return !directory.present()
                            || directory.partitionIncarnations().getOrDefault(partitionId, 0L) > incarnation;
                }
            }
            return Math.max(diskIncarnation, partitionIncarnations.getOrDefault(partitionId, 0L)) > incarnation;
        }
    }

    /**
     * A data directory on which a range of incarnations ran before the broker started on another, such as an empty mount point.
     *
     * @param walPosition the highest position known of this directory
     * @param partitionIncarnations as in {@link Losses}
     * @param present whether the latest incarnation runs on it again
     */
    public record ReplacedDirectory(
            UUID directoryId,
            WalPosition walPosition,
            long firstIncarnation,
            long lastIncarnation,
            Map<PartitionId, Long> partitionIncarnations,
            boolean present) {
        public boolean containsIncarnation(long incarnation) {
            return firstIncarnation <= incarnation && incarnation <= lastIncarnation;
        }
    }
}
