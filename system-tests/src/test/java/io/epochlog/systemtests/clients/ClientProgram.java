package io.epochlog.systemtests.clients;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.epochlog.launcher.Installation;
import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.TestProcess;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * The programs in src/test/clients, and kcat. A producer sends each {@code key:value} line of its input. A consumer joins
 * the group that is named like its topic, and commits. Both print {@code partition offset key value} for each record
 * that was acknowledged or delivered.
 */
enum ClientProgram {
    JAVA_4_CLASSIC,
    JAVA_4_CONSUMER_PROTOCOL,
    JAVA_3_9,
    KCAT,
    CONFLUENT_KAFKA,
    KAFKA_PYTHON,
    KAFKAJS;

    private static final Path DIRECTORY = Installation.getHomeDirectory().resolve("system-tests/src/test/clients");

    /** kcat does not print which record an acknowledgement belongs to. */
    boolean printsAcknowledgements() {
        return this != KCAT;
    }

    /** {@code mode} is produce or consume. Skips the test if the client is not installed. */
    TestProcess createProcess(String mode, String bootstrapServers, String topic) {
        TestProcess process = switch (this) {
            case JAVA_4_CLASSIC, JAVA_4_CONSUMER_PROTOCOL, JAVA_3_9 -> createJavaProgram("JavaClient.java");
            case KCAT -> createKcat(mode, bootstrapServers, topic);
            case CONFLUENT_KAFKA -> createScript(ExternalPrograms.requirePython(), "confluent_client.py");
            case KAFKA_PYTHON -> createScript(ExternalPrograms.requirePython(), "kafka_python_client.py");
            case KAFKAJS -> createNodeScript("kafkajs_client.js");
        };
        return this == KCAT ? process : process.addArguments(mode, bootstrapServers, topic);
    }

    /** Skips the test if KafkaJS is not installed. */
    static TestProcess createNodeScript(String fileName) {
        assumeTrue(Files.isDirectory(DIRECTORY.resolve("node_modules")), "npm ci has not run in " + DIRECTORY);
        return createScript(ExternalPrograms.requireProgram("node"), fileName);
    }

    static TestProcess createScript(String interpreter, String fileName) {
        return new TestProcess(interpreter, DIRECTORY.resolve(fileName).toString());
    }

    /** Only for the Java clients. */
    TestProcess createJavaProgram(String fileName) {
        return new TestProcess(
                Installation.getJavaExecutable(),
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Dlogback.configurationFile=cli-logback.xml",
                "-Dexpected.version=" + (this == JAVA_3_9 ? "3.9." : "4."),
                "-Dgroup.protocol=" + (this == JAVA_4_CONSUMER_PROTOCOL ? "consumer" : "classic"),
                "-cp",
                this == JAVA_3_9 ? createOldClassPath() : Installation.getClassPath(),
                DIRECTORY.resolve(fileName).toString());
    }

    /** Maven copies kafka-clients 3.9 to target/kafka-3. Without compression it needs only SLF4J. */
    private static String createOldClassPath() {
        return Arrays.stream(Installation.getClassPath().split(File.pathSeparator))
                .filter(entry -> entry.contains("slf4j-api"))
                .collect(Collectors.joining(
                        File.pathSeparator,
                        Path.of("target", "kafka-3", "*").toAbsolutePath() + File.pathSeparator,
                        ""));
    }

    private static TestProcess createKcat(String mode, String bootstrapServers, String topic) {
        // -E continues after a lost connection. An empty configuration file replaces the user's own.
        TestProcess kcat = new TestProcess(
                ExternalPrograms.requireProgram("kcat"),
                "-F",
                "/dev/null",
                "-E",
                "-b",
                bootstrapServers,
                "-X",
                "socket.timeout.ms=2000");
        return mode.equals("produce")
                ? kcat.addArguments("-P", "-t", topic, "-K", ":", "-X", "enable.idempotence=true")
                : kcat.addArguments(
                        "-G",
                        topic,
                        "-u",
                        "-f",
                        "%p %o %k %s\\n",
                        "-X",
                        "auto.offset.reset=error",
                        "-X",
                        "auto.commit.interval.ms=200",
                        topic);
    }
}
