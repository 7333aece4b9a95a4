package io.epochlog.tiering;

import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.testkit.SimulatedNode;
import io.epochlog.testkit.SimulatedObjectStore;
import io.epochlog.testkit.Simulation;
import io.epochlog.tiering.format.AttemptId;
import io.epochlog.tiering.format.IndexEntry;
import io.epochlog.tiering.format.ObjectNames;
import io.epochlog.tiering.format.ObjectRange;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One partition's objects in a simulated bucket, without a broker. */
final class TestBucket {
    static final PartitionId PARTITION_ID = new PartitionId(new UUID(1, 1), 0);

    final Simulation simulation = new Simulation(1);
    final SimulatedObjectStore store = new SimulatedObjectStore(simulation, 1);
    final TieringContext context;
    final PartitionObjects objects;

    TestBucket(TieringSettings settings) {
        MetadataImage image =
                MetadataImage.EMPTY.applyRecords(1, List.of(new MetadataRecord.SetClusterId(new UUID(2, 2))));
        ControllerChannel controller = (ControllerChannel) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ControllerChannel.class}, (_, method, arguments) -> {
                    if (method.getName().equals("sendRequest")) {
                        replyWithSuccess(arguments[2]);
                    }
                    return image;
                });
        context = new TieringContext(simulation.getNode(0).start(), settings, store, controller);
        objects = new PartitionObjects(context, PARTITION_ID);
    }

    IndexEditor createEditor(long attemptNumber) {
        return new IndexEditor(
                objects, new ObjectWriter(objects, new AttemptId(attemptNumber, 0)), context.settings.pageEntryCount());
    }

    /** Returns the entry of a data object of 32 MiB and ten offsets, without storing it. */
    static IndexEntry describeObject(int index, long attemptNumber) {
        ObjectRange range = new ObjectRange(
                ObjectNames.formatName(10L * index, new AttemptId(attemptNumber, 0), "data"), 32 << 20, 4_000, index);
        long timeMs = SimulatedNode.WALL_CLOCK_ORIGIN_MS + 900_000L * index;
        return new IndexEntry(
                IndexEntry.OBJECT_LEVEL,
                10L * index,
                10L * index + 10,
                (32L << 20) * (index + 1),
                timeMs,
                timeMs,
                range,
                List.of());
    }

    <T> T awaitResult(CompletableFuture<T> result) {
        simulation.runUntil(result::isDone, 60_000);
        return result.join();
    }

    @SuppressWarnings("unchecked")
    private static void replyWithSuccess(Object callback) {
        ((Consumer<ControllerReply>) callback).accept(new ControllerReply.Success());
    }
}
