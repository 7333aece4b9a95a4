package io.epochlog.launcher;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes cluster.json. Thread-safe: updates hold a file lock, and replace the file atomically so that
 * scripts can read it at any time.
 */
final class ManifestFile {
    private static final String FORMAT = "epochlog-cluster";
    private static final int FORMAT_VERSION = 1;
    private static final ObjectMapper MAPPER =
            new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

    /** File locks exclude other processes only; this monitor excludes the other threads of this one. */
    private static final Object PROCESS_LOCK = new Object();

    /** The mutable content of the file. A process in {@code processes} may have exited since it was written. */
    record Manifest(ClusterSpec spec, Map<Integer, NodeProcess> processes) {}

    interface Action<T> {
        T run() throws IOException;
    }

    record Document(
            String format, int formatVersion, String bootstrapServers, List<NodeEntry> nodes, ClusterSpec spec) {}

    record NodeEntry(
            int id,
            NodeRole role,
            @Nullable Long pid,
            @Nullable String processStartToken,
            String host,
            @Nullable Integer kafkaPort,
            int peerPort,
            int metricsPort,
            String dataDirectory,
            String configFile,
            String logFile) {}

    private final ClusterDirectory directory;

    ManifestFile(ClusterDirectory directory) {
        this.directory = directory;
    }

    Optional<Manifest> findManifest() {
        Path file = directory.getManifestFile();
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try {
            JsonNode tree = MAPPER.readTree(file.toFile());
            if (!FORMAT.equals(tree.path("format").asText())
                    || tree.path("format_version").asInt() != FORMAT_VERSION) {
                throw new LauncherException(
                        "%s does not have format=%s and format_version=%d".formatted(file, FORMAT, FORMAT_VERSION));
            }
            if (!tree.hasNonNull("nodes") || !tree.hasNonNull("spec")) {
                throw new LauncherException(file + " lacks the field nodes or spec");
            }
            Document document = MAPPER.treeToValue(tree, Document.class);
            Map<Integer, NodeProcess> processes = new TreeMap<>();
            for (NodeEntry entry : document.nodes()) {
                // In a copy of a cluster directory, the recorded processes belong to the original.
                if (entry.pid() != null && entry.processStartToken() != null && isOwnConfigFile(entry)) {
                    processes.put(entry.id(), new NodeProcess(entry.pid(), entry.processStartToken()));
                }
            }
            return Optional.of(new Manifest(document.spec(), processes));
        } catch (IOException e) {
            throw new LauncherException("cannot read " + file, e);
        }
    }

    Manifest readManifest() {
        return findManifest()
                .orElseThrow(
                        () -> new LauncherException("%s has no cluster.json; 'epochlog cluster start' creates a cluster"
                                .formatted(directory.root())));
    }

    /** Must run inside {@link #runLocked}. A node whose process has exited is written with a null pid. */
    void writeManifest(Manifest manifest) throws IOException {
        List<NodeEntry> entries = new ArrayList<>();
        for (NodeSpec node : manifest.spec().listNodes()) {
            Optional<NodeProcess> process =
                    Optional.ofNullable(manifest.processes().get(node.id())).filter(NodeProcess::isRunning);
            entries.add(new NodeEntry(
                    node.id(),
                    node.role(),
                    process.map(NodeProcess::pid).orElse(null),
                    process.map(NodeProcess::startToken).orElse(null),
                    node.host(),
                    node.kafkaPort(),
                    node.peerPort(),
                    node.metricsPort(),
                    directory.getDataDirectory(node.id()).toString(),
                    directory.getConfigFile(node.id()).toString(),
                    directory.getLogFile(node.id()).toString()));
        }
        Document document = new Document(
                FORMAT, FORMAT_VERSION, manifest.spec().formatBootstrapServers(), entries, manifest.spec());
        Path temporaryFile = directory.root().resolve("cluster.json.tmp");
        Files.writeString(temporaryFile, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(document) + "\n");
        try (FileChannel channel = FileChannel.open(temporaryFile, StandardOpenOption.WRITE)) {
            channel.force(true);
        }
        Files.move(temporaryFile, directory.getManifestFile(), StandardCopyOption.ATOMIC_MOVE);
    }

    /** Runs {@code action} while no other launcher updates this cluster. Not reentrant. */
    <T> T runLocked(Action<T> action) {
        synchronized (PROCESS_LOCK) {
            try (FileChannel channel =
                    FileChannel.open(directory.getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                channel.lock();
                return action.run();
            } catch (IOException e) {
                throw new LauncherException("cannot update the cluster in " + directory.root(), e);
            }
        }
    }

    private boolean isOwnConfigFile(NodeEntry entry) throws IOException {
        Path recordedFile = Path.of(entry.configFile());
        Path ownFile = directory.getConfigFile(entry.id());
        // A recorded file that no longer exists means that the directory was moved, not copied.
        return !Files.exists(recordedFile) || (Files.exists(ownFile) && Files.isSameFile(recordedFile, ownFile));
    }
}
