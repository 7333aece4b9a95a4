package io.epochlog.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochlog.bench.common.BenchException;
import io.epochlog.bench.workload.Workload;
import io.epochlog.bench.workload.WorkloadParser;
import io.epochlog.launcher.Installation;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A child process that runs one shard. Its standard input carries the {@link Task} and then the sums of the {@link
 * ShardExchange}; file descriptor 3 carries its addends, since the JVM and the libraries log to standard output.
 * It is killed when the thread that started it exits.
 */
final class ShardProcess implements AutoCloseable {
    private static final long MIN_HEAP_BYTES = 1L << 30;

    private static final String LOGGING_PROPERTY = "logback.configurationFile";

    private final int shardIndex;
    private final Process process;
    private final DataInputStream input;
    private final DataOutputStream output;

    /** It may hold credentials, so it is not passed on the command line. */
    record Task(
            Map<String, String> workloadProperties,
            Map<String, String> clientDefaults,
            String bootstrapServers,
            int stockClientLimit,
            int shardIndex,
            int shardCount,
            long runTimeMs,
            String resultFile) {}

    ShardProcess(Task task) throws IOException {
        shardIndex = task.shardIndex();
        long heapMebibytes = Math.max(MIN_HEAP_BYTES, Runtime.getRuntime().maxMemory() / task.shardCount()) >> 20;
        List<String> command = new ArrayList<>(List.of(
                "setpriv",
                "--pdeathsig",
                "KILL",
                "sh",
                "-c",
                "exec \"$@\" 3>&1 1>&2",
                "sh",
                Installation.getJavaExecutable()));
        command.add("-D" + LOGGING_PROPERTY + "=" + System.getProperty(LOGGING_PROPERTY));
        command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
        command.addAll(List.of(
                "-Xms" + heapMebibytes + "m",
                "-Xmx" + heapMebibytes + "m",
                "-cp",
                Installation.getClassPath(),
                ShardProcess.class.getName()));
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        input = new DataInputStream(process.getInputStream());
        output = new DataOutputStream(process.getOutputStream());
        byte[] encodedTask = new ObjectMapper().writeValueAsBytes(task);
        output.writeInt(encodedTask.length);
        output.write(encodedTask);
        output.flush();
    }

    static void main() throws IOException {
        DataInputStream input = new DataInputStream(System.in);
        DataOutputStream output = new DataOutputStream(new FileOutputStream("/dev/fd/3"));
        Task task = new ObjectMapper().readValue(input.readNBytes(input.readInt()), Task.class);
        Shard shard = new Shard(task.shardIndex(), task.shardCount(), Instant.ofEpochMilli(task.runTimeMs()), value -> {
            try {
                output.writeLong(value);
                return input.readLong();
            } catch (IOException e) {
                throw new BenchException("the process of shard 0 has exited", e);
            }
        });
        Workload workload = WorkloadParser.parseProperties(task.workloadProperties(), Map.of())
                .withClientDefaults(task.clientDefaults());
        BenchOptions options = new BenchOptions(task.bootstrapServers(), null, task.stockClientLimit(), shard, true);
        ShardFiles.writeResult(new BenchRun(workload, options, _ -> {}).runShard(), Path.of(task.resultFile()));
    }

    long readAddend() {
        try {
            return input.readLong();
        } catch (IOException e) {
            throw createExitException();
        }
    }

    void writeSum(long sum) {
        try {
            output.writeLong(sum);
            output.flush();
        } catch (IOException e) {
            throw createExitException();
        }
    }

    /** Returns once the result file is complete. */
    void awaitResult() {
        if (process.onExit().join().exitValue() != 0) {
            throw createExitException();
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private BenchException createExitException() {
        return new BenchException("the process of shard " + shardIndex + " exited with status "
                + process.onExit().join().exitValue());
    }
}
