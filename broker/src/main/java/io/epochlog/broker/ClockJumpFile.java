package io.epochlog.broker;

import io.epochlog.metadata.MetadataUpdate;
import io.epochlog.replication.ClockJump;
import io.epochlog.replication.ReplicaManager;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.runtime.codec.Codec;
import java.util.List;

/** R11: keeps the forward jumps of the median clock across a restart. Confined to the state thread. */
final class ClockJumpFile {
    private static final Codec<Content> CODEC = Codec.deriveFrom(Content.class);

    private final BackgroundFile<Content> file;
    private Content content = new Content(List.of());
    private boolean writable;
    private boolean dirty;

    /** Reads the file, which blocks. */
    ClockJumpFile(NodeRuntime runtime, EventLoop diskLoop) {
        file = new BackgroundFile<>(runtime, diskLoop, "clock-jumps", CODEC, () -> content);
        file.readContent(storedContent -> content = storedContent, "earlier clock jumps will count for retention.ms");
    }

    void attachReplicas(ReplicaManager replicas) {
        replicas.restoreClockJumps(content.jumps(), jumps -> {
            if (!jumps.equals(content.jumps())) {
                content = new Content(jumps);
                dirty = true;
                scheduleWriteIfAllowed();
            }
        });
    }

    /** Release 0.1.0 refuses a data directory with {@code metadata/}, so writes wait for feature version 2. */
    void applyUpdate(MetadataUpdate update) {
        writable = update.image().getFeatureVersion() >= FeatureVersion.V2;
        scheduleWriteIfAllowed();
    }

    private void scheduleWriteIfAllowed() {
        if (dirty && writable) {
            dirty = false;
            file.scheduleWrite();
        }
    }

    record Content(List<ClockJump> jumps) {}
}
