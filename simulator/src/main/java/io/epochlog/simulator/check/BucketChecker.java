package io.epochlog.simulator.check;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.PartitionState;
import io.epochlog.metadata.RemotePointer;
import io.epochlog.metadata.Topic;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.storage.record.BatchHeader;
import io.epochlog.storage.snapshot.LogSnapshot;
import io.epochlog.testkit.SimulatedObjectStore;
import io.epochlog.tiering.format.BucketClaim;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexPage;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.ObjectRange;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the bucket after every change of it or of the metadata. The latest pointer and the newest commit marker of each partition must name
 * existing, intact objects that hold exactly the committed log from a legal start (P1, P2). It uses the product's formats, but not its readers.
 */
public final class BucketChecker {
    private static final int MAX_CLAIM_COUNT = 16;

    private final SimulatedCluster cluster;
    private final DeletionChecker deletionChecker;
    private final Function<PartitionId, CommittedLog> committedLogs;
    private final Map<PartitionId, ObservedPartition> partitions = new LinkedHashMap<>();
    private MetadataImage image = MetadataImage.EMPTY;
    private long checkedChangeCount;
    private boolean suspended;

    BucketChecker(
            SimulatedCluster cluster,
            DeletionChecker deletionChecker,
            Function<PartitionId, CommittedLog> committedLogs) {
        this.cluster = cluster;
        this.deletionChecker = deletionChecker;
        this.committedLogs = committedLogs;
    }

    /** For a test that damages the bucket itself. */
    public void setSuspended(boolean newSuspended) {
        suspended = newSuspended;
    }

    /** Returns what is not uploaded or not deleted yet, or null. */
    public @Nullable String findIncompleteWork() {
        Set<String> unusedKeys = new TreeSet<>(getStore().getObjects().keySet());
        String claimPrefix = BucketClaim.formatPrefix(Objects.requireNonNull(image.getClusterId()));
        int keyCount = unusedKeys.size();
        unusedKeys.removeIf(key -> key.startsWith(claimPrefix));
        if (keyCount - unusedKeys.size() > MAX_CLAIM_COUNT) {
            return "the bucket has claimCount=" + (keyCount - unusedKeys.size());
        }
        for (ObservedPartition partition : partitions.values()) {
            PartitionState state = image.findPartition(partition.partitionId);
            if (state == null) {
                continue;
            }
            RemotePointer pointer = image.getRemote().getPointer(partition.partitionId);
            long endOffset = committedLogs.apply(partition.partitionId).getEndOffset();
            if (Math.max(pointer.endOffset(), state.minLogStartOffset()) < endOffset
                    || (!pointer.isEmpty() && pointer.startOffset() < state.minLogStartOffset())) {
                return "partition=" + partition.partitionId + " has " + pointer + " with minLogStartOffset="
                        + state.minLogStartOffset() + " and endOffset=" + endOffset;
            }
            if (pointer.attemptId() > 0) {
                unusedKeys.removeAll(partition.checkRoot(ObjectNames.locateRoot(pointer)));
                unusedKeys.remove(partition.prefix + ObjectNames.formatMarkerName(pointer));
                // S9: the objects of a failed attempt wait for the partition's next commit.
                unusedKeys.removeIf(key -> key.startsWith(partition.prefix)
                        && partition.parseKey(key).attempt().number() > pointer.attemptId());
            }
        }
        unusedKeys.removeIf(key -> partitions.values().stream()
                .anyMatch(partition -> key.startsWith(partition.prefix)
                        && image.findPartition(partition.partitionId) != null
                        && image.getRemote().getPointer(partition.partitionId).attemptId() == 0));
        return unusedKeys.isEmpty() ? null : "the bucket has unusedKeys=" + unusedKeys;
    }

    void checkChanges() {
        SimulatedObjectStore store = cluster.findObjectStore();
        if (store == null
                || suspended
                || (cluster.getImage().getIndex() <= image.getIndex()
                        && store.getChangeCount() == checkedChangeCount)) {
            return;
        }
        checkedChangeCount = store.getChangeCount();
        image = cluster.getImage().getIndex() > image.getIndex() ? cluster.getImage() : image;
        for (Topic topic : image.getTopics()) {
            for (int index = 0;
                    topic.config().isRemoteStorageEnabled()
                            && index < topic.partitions().size();
                    index++) {
                partitions
                        .computeIfAbsent(new PartitionId(topic.id(), index), ObservedPartition::new)
                        .checkPartition(topic, index);
            }
        }
    }

    /** S7: returns the end of the records that a commit marker has named, if replicas may lack them; otherwise 0. */
    long getDroppableEndOffset(PartitionId partitionId) {
        ObservedPartition partition = partitions.get(partitionId);
        return partition != null && partition.mayLackLocalCopies ? partition.durableEndOffset : 0;
    }

    /** S11. */
    void checkForcedElection(PartitionId partitionId, MetadataImage leaderImage) {
        RemotePointer pointer = leaderImage.getRemote().getPointer(partitionId);
        CommittedLog committed = committedLogs.apply(partitionId);
        if (!pointer.isEmpty() && committed.getEndOffset() < pointer.endOffset()) {
            throw committed.createViolation(
                    "P1",
                    "a forced election removed the uploaded records from offset=" + committed.getEndOffset() + " to "
                            + pointer.endOffset());
        }
    }

    private SimulatedObjectStore getStore() {
        return Objects.requireNonNull(cluster.findObjectStore());
    }

    private final class ObservedPartition {
        private final PartitionId partitionId;
        private final String prefix;

        /** The object in which each range was last found intact. */
        private final Map<ObjectRange, ByteBuffer> verifiedObjects = new HashMap<>();

        private final Map<ObjectRange, IndexRoot> roots = new HashMap<>();
        private final Map<ObjectRange, IndexPage> pages = new HashMap<>();
        private final Set<ObjectRange> comparedBlocks = new HashSet<>();
        private long durableEndOffset;
        private boolean mayLackLocalCopies;

        ObservedPartition(PartitionId partitionId) {
            this.partitionId = partitionId;
            prefix = ObjectNames.formatPartitionPrefix(Objects.requireNonNull(image.getClusterId()), partitionId);
        }

        void checkPartition(Topic topic, int index) {
            mayLackLocalCopies |= topic.config().hasLocalRetention()
                    || topic.partitions().get(index).lastForcedEpoch() >= 0;
            String lastKey = getStore().getObjects().lowerKey(prefix + "~");
            ObjectNames.ParsedName marker = lastKey != null && lastKey.startsWith(prefix + ObjectNames.MARKER_PREFIX)
                    ? parseKey(lastKey)
                    : null;
            if (marker != null) {
                ObjectRange range = Objects.requireNonNull(marker.root());
                checkRoot(range);
                durableEndOffset = Math.max(
                        durableEndOffset,
                        Objects.requireNonNull(roots.get(range)).endOffset());
            }
            // A leader replaces a pointer that a recovery has put behind the marker.
            RemotePointer latest = image.getRemote().getPointer(partitionId);
            if (latest.attemptId() > (marker == null ? 0 : marker.attempt().number())) {
                checkRoot(ObjectNames.locateRoot(latest));
            }
        }

        ObjectNames.ParsedName parseKey(String key) {
            return Objects.requireNonNull(ObjectNames.parseName(key.substring(prefix.length())));
        }

        /** Returns the keys that the root needs. */
        @CanIgnoreReturnValue
        Set<String> checkRoot(ObjectRange range) {
            Set<String> keys = new HashSet<>();
            ByteBuffer bytes = readRange(range, keys);
            IndexRoot root = roots.computeIfAbsent(range, _ -> checkNewRoot(IndexRoot.FORMAT.decodeValue(bytes)));
            root.state().forEach(part -> readRange(part, keys));
            if (!root.entries().isEmpty()) {
                checkEntries(
                        root.entries(),
                        Math.min(root.startOffset(), root.entries().getFirst().startOffset()),
                        root.endOffset(),
                        keys);
            }
            return keys;
        }

        private IndexRoot checkNewRoot(IndexRoot root) {
            CommittedLog committed = committedLogs.apply(partitionId);
            deletionChecker.checkLogStart(
                    "the index",
                    partitionId,
                    root.startOffset(),
                    committed.findCommittedEpochAt(root.startOffset() - 1));
            if (!root.entries().isEmpty()) {
                LogSnapshot state = IndexRoot.STATE_FORMAT.decodeValue(
                        readRange(root.state().getFirst(), new HashSet<>()));
                int lastEpoch = committed.findCommittedEpochAt(root.endOffset() - 1);
                if (root.endOffset() > committed.getEndOffset()
                        || state.offset() != root.endOffset()
                        || state.history().getLast().epoch() != lastEpoch) {
                    throw committed.createViolation(
                            "P2",
                            "the index ends at offset=" + root.endOffset() + " with a state at offset=" + state.offset()
                                    + " and history=" + state.history() + ", but the committed log has epoch="
                                    + lastEpoch + " and endOffset=" + committed.getEndOffset());
                }
            }
            return root;
        }

        private void checkEntries(List<IndexEntry> entries, long startOffset, long endOffset, Set<String> keys) {
            long expectedOffset = startOffset;
            for (IndexEntry entry : entries) {
                checkOffset(entry.startOffset(), expectedOffset);
                expectedOffset = entry.endOffset();
                ByteBuffer bytes = readRange(entry.range(), keys);
                if (entry.level() > IndexEntry.BLOCK_LEVEL) {
                    IndexPage page = pages.computeIfAbsent(entry.range(), _ -> IndexPage.FORMAT.decodeValue(bytes));
                    checkEntries(page.entries(), entry.startOffset(), entry.endOffset(), keys);
                } else if (comparedBlocks.add(entry.range())) {
                    checkOffset(BatchHeader.getBaseOffset(bytes, 0), entry.startOffset());
                    checkOffset(BatchHeader.findEndOffset(bytes), entry.endOffset());
                    committedLogs
                            .apply(partitionId)
                            .recordBatches(bytes, "object=" + entry.range().name());
                }
            }
            checkOffset(expectedOffset, endOffset);
        }

        private void checkOffset(long offset, long expectedOffset) {
            if (offset != expectedOffset) {
                throw new PromiseViolation(
                        "P2",
                        partitionId,
                        "the index has a gap or an overlap between offset=" + offset + " and " + expectedOffset);
            }
        }

        @CanIgnoreReturnValue
        private ByteBuffer readRange(ObjectRange range, Set<String> keys) {
            String key = prefix + range.name();
            keys.add(key);
            ByteBuffer object = getStore().getObjects().get(key);
            if (object == null || object.limit() < range.position() + range.length()) {
                throw new PromiseViolation(
                        "P1", partitionId, "the index names the missing or short object=" + range.name());
            }
            ByteBuffer bytes = object.slice((int) range.position(), range.length());
            if (!object.equals(verifiedObjects.put(range, object)) && !range.matchesBytes(bytes)) {
                throw new PromiseViolation("P1", partitionId, "the index names the damaged object=" + range.name());
            }
            return bytes;
        }
    }
}
