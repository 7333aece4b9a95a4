package io.epochlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.launcher.ManifestFile.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestFileTest {
    @TempDir
    Path root;

    @Test
    void copiedDirectoryDoesNotOwnProcessesOfOriginal() throws IOException {
        ClusterDirectory original = new ClusterDirectory(root.resolve("original"));
        ClusterSpec spec = ClusterSpec.DEFAULTS
                .withJvmOptions(List.of("-Xmx1g"))
                .withNodeOverrides(2, new NodeOverrides("127.0.0.2", List.of("nice"), Map.of()));
        Manifest manifest = new Manifest(
                spec,
                Map.of(0, NodeProcess.identifyProcess(ProcessHandle.current().pid())));
        NodeConfigFile.writeConfig(original, spec, spec.listNodes().getFirst());
        new ManifestFile(original).writeManifest(manifest);
        ExternalCommand.runChecked(
                "cp", "-r", original.root().toString(), root.resolve("copy").toString());
        Files.createSymbolicLink(root.resolve("link"), original.root());

        assertThat(readManifest("original")).isEqualTo(manifest);
        assertThat(readManifest("link")).isEqualTo(manifest);
        assertThat(readManifest("copy").processes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "{",
                "[]",
                "{\"format\": \"epochlog-cluster\", \"format_version\": 2}",
                "{\"format\": \"epochlog-cluster\", \"format_version\": 1}"
            })
    void refusesInvalidFile(String content) throws IOException {
        Files.writeString(root.resolve("cluster.json"), content);
        assertThatThrownBy(() -> readManifest("."))
                .isInstanceOf(LauncherException.class)
                .hasMessageContaining("cluster.json");
    }

    @Test
    void nodeOfACopiedDirectoryUsesTheCopy() throws IOException {
        writeCluster("original", ClusterSpec.DEFAULTS);
        ExternalCommand.runChecked(
                "cp",
                "-r",
                root.resolve("original").toString(),
                root.resolve("copy").toString());

        ClusterDirectory copy = LocalCluster.open(root.resolve("copy")).getDirectory();
        assertThat(Files.readAllLines(copy.getConfigFile(0))).contains("data.directory=" + copy.getDataDirectory(0));
    }

    @Test
    void brokerWithoutACertificateIsNotAdded() throws IOException {
        writeCluster("secure", ClusterSpec.DEFAULTS.withSettings(ClusterSecurity.createSettings()));

        assertThatThrownBy(() -> LocalCluster.open(root.resolve("secure")).addBroker(null))
                .hasMessageContaining("node-3.pem does not exist");
        assertThat(readManifest("secure").spec().brokerCount()).isEqualTo(3);
    }

    private void writeCluster(String directoryName, ClusterSpec spec) throws IOException {
        ClusterDirectory directory = new ClusterDirectory(root.resolve(directoryName));
        NodeConfigFile.writeConfig(
                directory, spec, spec.listNodes(NodeRole.BROKER).getFirst());
        new ManifestFile(directory).writeManifest(new Manifest(spec, Map.of()));
    }

    private Manifest readManifest(String directoryName) {
        return new ManifestFile(new ClusterDirectory(root.resolve(directoryName))).readManifest();
    }
}
