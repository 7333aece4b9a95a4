package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.tiering.common.Futures;
import io.epochlog.tiering.format.AttemptId;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectNames;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * S9: deletes the objects of one partition that a durable root omits, and whose attempt precedes its own. A DELETE cannot be fenced, but no later root
 * can name such an object, so a deposed leader deletes safely too. Confined to the state thread.
 *
 * <p>A round lists the expired objects, and those after the previous round's end. One further page of the others finds what failed leaders and
 * delayed requests have left.
 */
final class GarbageCollector {
    private final PartitionObjects objects;
    private long previousEndOffset = -1;
    private String rotationName = "";

    GarbageCollector(PartitionObjects objects) {
        this.objects = objects;
    }

    /** While {@code isUploadBehind}, the data objects from the end of {@code durable} on stay: they can be the second copy of records that await a new upload. */
    CompletableFuture<Void> runRound(RemotePointer durable, boolean isUploadBehind) {
        String recentName = ObjectNames.formatOffset(previousEndOffset < 0 ? durable.endOffset() : previousEndOffset);
        String startName = ObjectNames.formatOffset(durable.startOffset());
        return objects.loadRoot(durable).thenCompose(root -> {
            Sweep sweep = new Sweep(durable, root, isUploadBehind ? durable.endOffset() : Long.MAX_VALUE);
            return sweep.sweepPages(rotationName, "")
                    .thenCompose(lastName -> {
                        boolean listedAll = rotationName.isEmpty() && lastName.isEmpty();
                        rotationName = lastName;
                        return listedAll
                                ? completedFuture("")
                                : sweep.sweepPages("", startName).thenCompose(_ -> sweep.sweepPages(recentName, "~"));
                    })
                    .thenRun(() -> previousEndOffset = durable.endOffset());
        });
    }

    private final class Sweep {
        private final RemotePointer durable;
        private final IndexRoot root;
        private final long keptDataOffset;

        Sweep(RemotePointer durable, IndexRoot root, long keptDataOffset) {
            this.keptDataOffset = keptDataOffset;
            this.durable = durable;
            this.root = root;
        }

        /** Sweeps pages until one reaches {@code endName}. Returns the last listed name, or an empty one at the end of the listing. */
        CompletableFuture<String> sweepPages(String startAfterName, String endName) {
            return objects.listNames(startAfterName)
                    .thenCompose(names -> deleteGarbage(names).thenCompose(_ -> {
                        if (names.size() < PartitionObjects.MAX_LISTED_COUNT) {
                            return completedFuture("");
                        }
                        return names.getLast().compareTo(endName) < 0
                                ? sweepPages(names.getLast(), endName)
                                : completedFuture(names.getLast());
                    }));
        }

        private CompletableFuture<Void> deleteGarbage(List<String> names) {
            List<String> garbage = new ArrayList<>();
            return Futures.runInOrder(
                            names,
                            name -> isGarbage(name).thenAccept(unused -> {
                                if (unused) {
                                    garbage.add(name);
                                }
                            }))
                    .thenCompose(_ -> objects.deleteObjects(garbage));
        }

        private CompletableFuture<Boolean> isGarbage(String name) {
            ObjectNames.ParsedName parsed = ObjectNames.parseName(name);
            if (parsed == null
                    || !precedesRoot(parsed.attempt())
                    || (parsed.offset() >= keptDataOffset && name.endsWith(".data"))
                    || root.state().stream().anyMatch(range -> range.name().equals(name))) {
                return completedFuture(false);
            }
            return isOmitted(root.entries(), name, parsed.offset());
        }

        private boolean precedesRoot(AttemptId attempt) {
            return attempt.number() < durable.attemptId();
        }

        private CompletableFuture<Boolean> isOmitted(List<IndexEntry> entries, String name, long offset) {
            IndexEntry entry = IndexEntry.findEntryAt(entries, offset);
            if (entry == null || entry.range().name().equals(name) || entry.level() == IndexEntry.OBJECT_LEVEL) {
                return completedFuture(entry == null || !entry.range().name().equals(name));
            }
            return objects.loadChildren(entry).thenCompose(children -> isOmitted(children, name, offset));
        }
    }
}
