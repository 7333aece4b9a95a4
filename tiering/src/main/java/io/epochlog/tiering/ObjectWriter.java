package io.epochlog.tiering;

import io.epochlog.metadata.RemotePointer;
import io.epochlog.tiering.format.AttemptId;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.IndexPage;
import io.epochlog.tiering.format.IndexRoot;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.ObjectRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Stores the objects of one attempt, and lists them for their verification (S4). Confined to the state thread. */
final class ObjectWriter {
    private final PartitionObjects objects;
    private final AttemptId attempt;
    private final List<ObjectRange> smallObjects = new ArrayList<>();
    private final List<IndexEntry> dataObjects = new ArrayList<>();

    ObjectWriter(PartitionObjects objects, AttemptId attempt) {
        this.objects = objects;
        this.attempt = attempt;
    }

    String formatName(long offset, String kind) {
        return ObjectNames.formatName(offset, attempt, kind);
    }

    CompletableFuture<ObjectRange> writeObject(String name, ByteBuffer content) {
        ObjectRange range = ObjectRange.describeBytes(name, 0, content);
        smallObjects.add(range);
        return objects.putObject(name, List.of(content)).thenApply(_ -> range);
    }

    /** Stores the {@code batches} of each of {@code blocks}, whose ranges are consecutive, followed by their page. */
    CompletableFuture<IndexEntry> writeData(List<IndexEntry> blocks, List<ByteBuffer> batches) {
        ObjectRange lastRange = blocks.getLast().range();
        ByteBuffer page = IndexPage.FORMAT.encodeValue(new IndexPage(blocks));
        IndexEntry entry = IndexEntry.createParent(
                blocks, ObjectRange.describeBytes(lastRange.name(), lastRange.position() + lastRange.length(), page));
        dataObjects.add(entry);
        return objects.putObject(
                        lastRange.name(),
                        Stream.concat(batches.stream(), Stream.of(page)).toList())
                .thenApply(_ -> entry);
    }

    CompletableFuture<IndexEntry> writePage(List<IndexEntry> children) {
        String name = formatName(
                children.getFirst().startOffset(), "page" + children.getFirst().level());
        return writeObject(name, IndexPage.FORMAT.encodeValue(new IndexPage(children)))
                .thenApply(range -> IndexEntry.createParent(children, range));
    }

    CompletableFuture<RemotePointer> writeRoot(IndexRoot root) {
        return writeObject(ObjectNames.formatRootName(root.endOffset(), attempt), IndexRoot.FORMAT.encodeValue(root))
                .thenApply(range -> root.createPointer(attempt, range));
    }

    VerificationRequest createVerification(int brokerId, int epoch) {
        return new VerificationRequest(
                brokerId, objects.getPartitionId(), epoch, List.copyOf(dataObjects), List.copyOf(smallObjects));
    }
}
