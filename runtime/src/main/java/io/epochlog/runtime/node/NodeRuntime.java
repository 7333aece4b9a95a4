package io.epochlog.runtime.node;

import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.CpuSaturation;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.ProofDirectory;
import io.epochlog.runtime.network.PeerNetwork;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a node uses.
 *
 * @param processId chosen at random when the process starts
 * @param loop the state thread; {@code network} and {@code random} are confined to it
 * @param threads starts further threads
 * @param disk the node's data directory
 * @param batchingDelay follows the CPU utilization in the server, and is set at random in the simulator
 * @param cpuSaturation has the same sources
 */
public record NodeRuntime(
        int nodeId,
        UUID processId,
        EventLoop loop,
        ThreadSource threads,
        Disk disk,
        ProofDirectory proofDirectory,
        PeerNetwork network,
        RandomGenerator random,
        Metrics metrics,
        BatchingDelay batchingDelay,
        CpuSaturation cpuSaturation) {

    /** Starts with a batching delay of zero. */
    public NodeRuntime(
            int nodeId,
            UUID processId,
            EventLoop loop,
            ThreadSource threads,
            Disk disk,
            ProofDirectory proofDirectory,
            PeerNetwork network,
            RandomGenerator random,
            Metrics metrics) {
        this(
                nodeId,
                processId,
                loop,
                threads,
                disk,
                proofDirectory,
                network,
                random,
                metrics,
                new BatchingDelay(),
                new CpuSaturation());
    }

    /** Starts threads that live as long as the node. Their tasks may block on the disk or compute for long. */
    public interface ThreadSource {
        EventLoop startLoop(String threadName);

        /** Starts a thread for bulk work, which yields its core to the threads that clients wait for. */
        default EventLoop startBackgroundLoop(String threadName) {
            return startLoop(threadName);
        }
    }
}
