package io.epochlog.broker;

import io.epochlog.replication.ClockJump;
import io.epochlog.replication.ReplicaManager;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.NodeRuntime;
import io.epochlog.runtime.codec.Codec;
import java.util.List;

/** R11: keeps the forward jumps of the median clock across a restart. Confined to the state thread. */
final class ClockJumpFile {
    private static final Codec<Content> CODEC = Codec.deriveFrom(Content.class);

    private final BackgroundFile<Content> file;
    private Content content = new Content(List.of());

    /** Reads the file, which blocks. */
    ClockJumpFile(NodeRuntime runtime, EventLoop diskLoop) {
        file = new BackgroundFile<>(runtime, diskLoop, "clock-jumps", CODEC, () -> content);
        file.readContent(storedContent -> content = storedContent, "earlier clock jumps will count for retention.ms");
    }

    void attachReplicas(ReplicaManager replicas) {
        replicas.restoreClockJumps(content.jumps(), jumps -> {
            if (!jumps.equals(content.jumps())) {
                content = new Content(jumps);
                file.scheduleWrite();
            }
        });
    }

    record Content(List<ClockJump> jumps) {}
}
