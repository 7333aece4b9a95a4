package io.epochlog.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A real S3-compatible server for tests: one Garage process on loopback, with one bucket. */
public final class GarageServer implements AutoCloseable {
    /** The environment variable that names the {@code garage} executable. */
    public static final String PROGRAM_VARIABLE = "EPOCHLOG_TEST_GARAGE";

    public static final String BUCKET = "epochlog";
    public static final String REGION = "us-east-1";
    public static final String ACCESS_KEY = "GK" + "a".repeat(24);
    public static final String SECRET_KEY = "b".repeat(64);

    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

    private final Path directory;
    private final int port;
    private final Process process;

    /** Starts the server with its files in the empty {@code directory}, and waits until the bucket exists. */
    public GarageServer(Path directory) throws IOException, InterruptedException {
        this.directory = directory;
        try (ServerSocket api = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ServerSocket rpc = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = api.getLocalPort();
            Files.writeString(
                    directory.resolve("garage.toml"), """
            metadata_dir = "metadata"
            data_dir = "objects"
            replication_factor = 1
            compression_level = "none"
            rpc_bind_addr = "127.0.0.1:%1$d"
            rpc_public_addr = "127.0.0.1:%1$d"
            rpc_secret = "%2$s"
            [s3_api]
            s3_region = "%3$s"
            api_bind_addr = "127.0.0.1:%4$d"
            """.formatted(rpc.getLocalPort(), SECRET_KEY, REGION, port));
        }
        process = startProgram("server.log", "server");
        try {
            createBucket();
        } catch (IOException | InterruptedException failure) {
            close();
            throw failure;
        }
    }

    public URI getEndpoint() {
        return URI.create("http://127.0.0.1:" + port);
    }

    public long getPid() {
        return process.pid();
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private void createBucket() throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        while (startProgram("command.log", "status").waitFor() != 0) {
            if (!process.isAlive() || Instant.now().isAfter(deadline)) {
                throw new IOException("garage did not start: " + Files.readString(directory.resolve("server.log")));
            }
            Thread.sleep(50);
        }
        String nodeId = runCommand("node", "id", "--quiet").replaceFirst("(?s)@.*", "");
        runCommand("layout", "assign", "--zone", "test", "--capacity", "100G", nodeId);
        runCommand("layout", "apply", "--version", "1");
        runCommand("key", "import", "--yes", ACCESS_KEY, SECRET_KEY);
        runCommand("bucket", "create", BUCKET);
        runCommand("bucket", "allow", "--read", "--write", "--key", ACCESS_KEY, BUCKET);
    }

    @CanIgnoreReturnValue
    private String runCommand(String... arguments) throws IOException, InterruptedException {
        int exitCode = startProgram("command.log", arguments).waitFor();
        String output = Files.readString(directory.resolve("command.log"));
        if (exitCode != 0) {
            throw new IOException(
                    "garage " + String.join(" ", arguments) + " ended with exitCode=" + exitCode + ": " + output);
        }
        return output;
    }

    private Process startProgram(String logName, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(System.getenv(PROGRAM_VARIABLE), "--config", "garage.toml"));
        command.addAll(List.of(arguments));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve(logName).toFile());
        builder.environment().put("RUST_LOG", "warn");
        return builder.start();
    }
}
