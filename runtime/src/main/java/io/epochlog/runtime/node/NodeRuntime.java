package io.epochlog.runtime.node;

import io.epochlog.runtime.BatchingDelay;
import io.epochlog.runtime.CpuSaturation;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.Metrics;
import io.epochlog.runtime.disk.Disk;
import io.epochlog.runtime.disk.ProofDirectory;
import io.epochlog.runtime.network.PeerNetwork;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a node uses. A broker has one for each of its shards.
 *
 * @param shardIndex 0 on a controller
 * @param processId chosen at random when the process starts
 * @param loop the state thread; {@code network} and {@code random} are confined to it
 * @param threads starts further threads
 * @param disk the directory of the node or shard
 * @param batchingDelay follows the CPU utilization in the server, and is set at random in the simulator
 * @param cpuSaturation has the same sources
 */
public record NodeRuntime(
        int nodeId,
        int shardIndex,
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

    /** Creates the runtime of a controller or of shard 0, with a batching delay of zero. */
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
                0,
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

    /** Returns the name of a shard's instance of the thread {@code threadName}. */
    public static String formatThreadName(String threadName, int shardIndex) {
        return shardIndex == 0 ? threadName : threadName + "-s" + shardIndex;
    }

    /** Creates the runtime of a further shard of this process. Call on shard 0's thread, or before that uses {@code random}. */
    public NodeRuntime createShardRuntime(
            int index,
            EventLoop shardLoop,
            ThreadSource shardThreads,
            Disk shardDisk,
            ProofDirectory shardProofs,
            PeerNetwork shardNetwork,
            Metrics shardMetrics) {
        return new NodeRuntime(
                nodeId,
                index,
                processId,
                shardLoop,
                new ShardThreads(shardThreads, index),
                shardDisk,
                shardProofs,
                shardNetwork,
                new SplittableRandom(random.nextLong()),
                shardMetrics,
                new BatchingDelay(),
                new CpuSaturation());
    }

    private record ShardThreads(ThreadSource source, int shardIndex) implements ThreadSource {
        @Override
        public EventLoop startLoop(String threadName) {
            return source.startLoop(formatThreadName(threadName, shardIndex));
        }

        @Override
        public EventLoop startBackgroundLoop(String threadName) {
            return source.startBackgroundLoop(formatThreadName(threadName, shardIndex));
        }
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
