package io.epochlog.systemtests.compatibility;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.epochlog.launcher.LocalCluster;
import io.epochlog.launcher.NodeSpec;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipFile;

/** A ZIP file with the data directory of every node of a cluster, and the content that clients must find in it. */
final class ClusterArchive {
    private static final String CONTENT_FILE = "expected.json";

    private ClusterArchive() {}

    /** Requires that no node of {@code cluster} is running. */
    static void writeArchive(Path archive, LocalCluster cluster, ExpectedContent content) throws IOException {
        Files.deleteIfExists(archive);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            Files.write(zip.getPath(CONTENT_FILE), new ObjectMapper().writeValueAsBytes(content));
            for (NodeSpec node : cluster.getSpec().listNodes()) {
                copyTree(cluster.getDirectory().getDataDirectory(node.id()), zip.getPath("node-" + node.id()));
            }
        }
    }

    /** Kills every node of {@code cluster} and replaces its data directory. */
    static ExpectedContent restoreArchive(Path archive, LocalCluster cluster) throws IOException {
        cluster.killCluster();
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            for (NodeSpec node : cluster.getSpec().listNodes()) {
                cluster.wipeDisk(node.id());
                copyTree(
                        zip.getPath("node-" + node.id()), cluster.getDirectory().getDataDirectory(node.id()));
            }
            return new ObjectMapper().readValue(Files.readAllBytes(zip.getPath(CONTENT_FILE)), ExpectedContent.class);
        }
    }

    static long countExtents(Path archive) throws IOException {
        try (ZipFile zip = new ZipFile(archive.toFile())) {
            return zip.stream()
                    .filter(entry -> entry.getName().endsWith(".extent"))
                    .count();
        }
    }

    private static void copyTree(Path sourceDirectory, Path targetDirectory) throws IOException {
        try (Stream<Path> paths = Files.walk(sourceDirectory)) {
            for (Path source : paths.toList()) {
                Path target = targetDirectory.resolve(
                        sourceDirectory.relativize(source).toString());
                if (Files.isDirectory(source)) {
                    Files.createDirectories(target);
                } else {
                    Files.copy(source, target);
                }
            }
        }
    }
}
