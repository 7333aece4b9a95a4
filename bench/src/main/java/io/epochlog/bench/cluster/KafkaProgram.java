package io.epochlog.bench.cluster;

import io.epochlog.bench.common.BenchException;
import io.epochlog.launcher.ClusterDirectory;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.ExternalCommand;
import io.epochlog.launcher.Installation;
import io.epochlog.launcher.NodeProgram;
import io.epochlog.launcher.NodeRole;
import io.epochlog.launcher.NodeSpec;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Runs Apache Kafka in KRaft mode, tuned for many partitions on few cores. The cluster's settings apply on top. */
public final class KafkaProgram implements NodeProgram {
    public static final String VERSION = "4.4.0";

    private static final String CLUSTER_ID = "ZXBvY2hsb2ctYmVuY2gtMQ";
    private static final List<String> BROKER_JVM_OPTIONS = List.of(
            "-Xms12g",
            "-Xmx12g",
            "-Xmn10g",
            "-XX:+UseParallelGC",
            "-XX:MaxTenuringThreshold=1",
            "-XX:+UseCompactObjectHeaders",
            "-XX:+AlwaysPreTouch",
            "-XX:+UseTransparentHugePages");
    private static final List<String> CONTROLLER_JVM_OPTIONS = List.of("-Xmx1g");
    private static final String LOG_LEVEL_OPTION = "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn";

    private final String classPath;
    private final boolean isFsyncEnabled;

    public KafkaProgram(Path libraryDirectory, boolean isFsyncEnabled) {
        this.classPath = libraryDirectory.toAbsolutePath() + "/*";
        this.isFsyncEnabled = isFsyncEnabled;
    }

    /** Returns the directory of Kafka's jars in the checkout, after downloading them with Maven if necessary. */
    public static Path downloadLibraries(Consumer<String> progress) {
        Path home = Installation.getHomeDirectory();
        Path directory = home.resolve("target/kafka-" + VERSION);
        Path completionMarker = directory.resolve("complete");
        if (Files.exists(completionMarker)) {
            return directory;
        }
        Path pom = home.resolve("bench/kafka/pom.xml");
        if (!Files.exists(pom) || !Files.exists(home.resolve("mvnw"))) {
            throw new BenchException(
                    "downloading Apache Kafka needs a checkout; pass --kafka-libs with the libs directory of a Kafka distribution");
        }
        progress.accept("downloading Apache Kafka " + VERSION + " from Maven Central");
        copyDependencies(pom, directory);
        ExternalCommand.runChecked("touch", completionMarker.toString());
        return directory;
    }

    /** Downloads the dependencies of {@code pom}, in which {@code kafka.version} is {@link #VERSION}. */
    public static void copyDependencies(Path pom, Path directory) {
        ExternalCommand.runChecked(
                Installation.getHomeDirectory().resolve("mvnw").toString(),
                "--batch-mode",
                "--quiet",
                "--file",
                pom.toString(),
                "-Dkafka.version=" + VERSION,
                "-DoutputDirectory=" + directory,
                "dependency:copy-dependencies");
    }

    @Override
    public List<String> prepareNode(ClusterDirectory directory, ClusterSpec spec, NodeSpec node) throws IOException {
        Path configFile = directory.getConfigFile(node.id());
        Path dataDirectory = directory.getDataDirectory(node.id());
        try (Writer writer = Files.newBufferedWriter(configFile)) {
            createConfig(spec, node, dataDirectory).store(writer, "Apache Kafka " + node);
        }
        if (!Files.exists(dataDirectory.resolve("meta.properties"))) {
            ExternalCommand.runChecked(
                    Installation.getJavaExecutable(),
                    "-XX:TieredStopAtLevel=1",
                    LOG_LEVEL_OPTION,
                    "-cp",
                    classPath,
                    "kafka.tools.StorageTool",
                    "format",
                    "--cluster-id",
                    CLUSTER_ID,
                    "--config",
                    configFile.toString());
        }
        List<String> arguments =
                new ArrayList<>(node.role() == NodeRole.BROKER ? BROKER_JVM_OPTIONS : CONTROLLER_JVM_OPTIONS);
        arguments.addAll(spec.jvmOptions());
        arguments.addAll(List.of(LOG_LEVEL_OPTION, "-cp", classPath, "kafka.Kafka", configFile.toString()));
        return arguments;
    }

    @Override
    public boolean hasMetricsPort() {
        return false;
    }

    private Properties createConfig(ClusterSpec spec, NodeSpec node, Path dataDirectory) {
        Properties config = new Properties();
        config.setProperty("node.id", Integer.toString(node.id()));
        config.setProperty("process.roles", node.role().getName());
        config.setProperty("log.dirs", dataDirectory.toString());
        config.setProperty(
                "controller.quorum.voters",
                spec.listNodes(NodeRole.CONTROLLER).stream()
                        .map(controller -> controller.id() + "@" + controller.host() + ":" + controller.peerPort())
                        .collect(Collectors.joining(",")));
        config.setProperty("controller.listener.names", "CONTROLLER");
        config.setProperty("inter.broker.listener.name", "PEER");
        config.setProperty("listener.security.protocol.map", "CLIENT:PLAINTEXT,PEER:PLAINTEXT,CONTROLLER:PLAINTEXT");
        String peerAddress = node.host() + ":" + node.peerPort();
        config.setProperty(
                "listeners",
                node.role() == NodeRole.BROKER
                        ? "CLIENT://" + node.getKafkaAddress() + ",PEER://" + peerAddress
                        : "CONTROLLER://" + peerAddress);
        config.setProperty("num.network.threads", "3");
        config.setProperty("num.io.threads", "4");
        config.setProperty("num.replica.fetchers", "1");
        config.setProperty("fetch.purgatory.purge.interval.requests", "10000");
        config.setProperty("producer.purgatory.purge.interval.requests", "10000");
        config.setProperty("log.index.interval.bytes", "1024");
        // The default of 10 MiB maps a large sparse file for every partition, which readahead pulls into memory.
        config.setProperty("log.index.size.max.bytes", "262144");
        if (isFsyncEnabled) {
            config.setProperty("log.flush.interval.messages", "1");
        }
        config.putAll(spec.settings());
        return config;
    }
}
