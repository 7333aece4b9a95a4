package io.epochlog.tiering;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.tiering.format.IndexEntry;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Derives the entries of a new root from its parent's. S2: the result names only the parent's objects and those that {@code writer} has stored.
 * Confined to the state thread.
 */
record IndexEditor(PartitionObjects objects, ObjectWriter writer, int pageEntryCount) {
    /** S8: removes the objects that end at or below {@code startOffset}. The remaining children of a page move into the root. */
    CompletableFuture<List<IndexEntry>> removeBelow(List<IndexEntry> entries, long startOffset) {
        List<IndexEntry> kept = entries.stream()
                .filter(entry -> entry.endOffset() > startOffset)
                .toList();
        if (kept.isEmpty()
                || kept.getFirst().level() == IndexEntry.OBJECT_LEVEL
                || kept.getFirst().startOffset() >= startOffset) {
            return completedFuture(kept);
        }
        return objects.loadChildren(kept.getFirst())
                .thenCompose(children -> removeBelow(
                        Stream.concat(children.stream(), kept.stream().skip(1)).toList(), startOffset));
    }

    /** S19: removes the objects that end above {@code endOffset}. The remaining children of a page move into the root. */
    CompletableFuture<List<IndexEntry>> removeAbove(List<IndexEntry> entries, long endOffset) {
        List<IndexEntry> kept =
                entries.stream().filter(entry -> entry.endOffset() <= endOffset).toList();
        IndexEntry divided = IndexEntry.findEntryAt(entries, endOffset);
        if (divided == null || divided.level() == IndexEntry.OBJECT_LEVEL || divided.startOffset() == endOffset) {
            return completedFuture(kept);
        }
        return objects.loadChildren(divided)
                .thenCompose(children -> removeAbove(
                        Stream.concat(kept.stream(), children.stream()).toList(), endOffset));
    }

    /** Appends {@code added}, and moves each complete run of one level into a page. */
    CompletableFuture<List<IndexEntry>> appendEntry(List<IndexEntry> entries, IndexEntry added) {
        List<IndexEntry> result =
                Stream.concat(entries.stream(), Stream.of(added)).toList();
        int runStart = result.size() - pageEntryCount;
        if (runStart < 0 || result.stream().skip(runStart).anyMatch(entry -> entry.level() != added.level())) {
            return completedFuture(result);
        }
        return writer.writePage(result.subList(runStart, result.size()))
                .thenCompose(page -> appendEntry(result.subList(0, runStart), page));
    }

    /** S12: replaces the data object that ends where {@code replacement} does, and copies the pages above it. */
    CompletableFuture<List<IndexEntry>> replaceObject(List<IndexEntry> entries, IndexEntry replacement) {
        IndexEntry original = Objects.requireNonNull(IndexEntry.findEntryAt(entries, replacement.endOffset() - 1));
        CompletableFuture<IndexEntry> changed = original.level() == IndexEntry.OBJECT_LEVEL
                ? completedFuture(replacement.withRetentionOf(original))
                : objects.loadChildren(original)
                        .thenCompose(children -> replaceObject(children, replacement))
                        .thenCompose(writer::writePage);
        return changed.thenApply(successor -> entries.stream()
                .map(entry -> entry.equals(original) ? successor : entry)
                .toList());
    }
}
