package io.epochlog.server;

import io.epochlog.groups.kafka.KeyedCollectionInstaller;
import io.epochlog.runtime.HostNotReadyException;
import io.epochlog.runtime.OperatorException;
import io.epochlog.server.config.Catalog;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.monitoring.Logging;
import io.epochlog.server.monitoring.SwallowedFailureAppender;
import io.epochlog.server.peer.HostResolver;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The process of one node. Any failure, on any thread, ends it at once: the node recovers as it does after a crash. */
public final class ServerMain {
    private static final int EXIT_RESTARTABLE = 1;
    private static final int EXIT_OPERATOR_ERROR = 2;

    /** bin/epochlog names the role whose JVM options it selected. It does not parse every form of a properties file. */
    private static final String JVM_ROLE_VARIABLE = "EPOCHLOG_JVM_ROLE";

    private ServerMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length != 1) {
            haltProcess(new OperatorException("expected one argument: the configuration file"));
        }
        runNode(Path.of(arguments[0]), Map.of());
    }

    /** Runs the node that {@code configFile} and {@code environment} describe, until the process ends. */
    public static void runNode(@Nullable Path configFile, Map<String, String> environment) throws InterruptedException {
        try {
            prepareJvm();
            NodeConfig config = NodeConfig.readConfig(configFile, environment);
            checkJvmRole(config.getValue(Catalog.NODE_ROLE), environment.get(JVM_ROLE_VARIABLE));
            configureLogging(config);
            NodeAssembly node = new NodeAssembly(config, ServerMain::haltProcess);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopNode(node), "shutdown"));
            node.startNode();
            try {
                Thread.currentThread().join();
            } finally {
                // The garbage collector would otherwise be free to release the directory lock.
                Reference.reachabilityFence(node);
            }
        } catch (RuntimeException | Error failure) {
            haltProcess(failure);
        }
    }

    /** Precedes the first use of Kafka's classes and of a host name. */
    static void prepareJvm() {
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
        KeyedCollectionInstaller.installCollections();
        HostResolver.configureJvmCache();
    }

    static void configureLogging(NodeConfig config) {
        Logging.configureLogging(config.getValue(Catalog.LOG_FORMAT).equals("json"));
        SwallowedFailureAppender.attachToRaftLogger(ServerMain::haltProcess);
        Logging.setLevel(config.getValue(Catalog.LOG_LEVEL));
    }

    private static void checkJvmRole(String role, @Nullable String jvmRole) {
        if (jvmRole != null && !jvmRole.equals(role)) {
            throw new OperatorException(
                    "node.role=" + role + ", but bin/epochlog selected " + jvmRole
                            + ".jvm-options; put node.role on one line of a regular file, without escapes, or set EPOCHLOG_CONFIG_NODE_ROLE");
        }
    }

    private static void stopNode(NodeAssembly node) {
        node.prepareStop();
        Logging.stopLogging();
    }

    /** Does not return, so the failed thread does no further work. Later failures wait for the first. */
    static synchronized void haltProcess(Throwable failure) {
        boolean expected = failure instanceof OperatorException;
        boolean hostNotReady =
                failure instanceof HostNotReadyException || failure.getCause() instanceof HostNotReadyException;
        try {
            if (!expected) {
                LoggerFactory.getLogger(ServerMain.class).error("Stopping the process", failure);
            }
            Logging.stopLogging();
            String cause = expected ? failure.getMessage() : "stopped by " + failure;
            System.err.println("epochlog: " + Logging.escapeText(cause));
        } finally {
            Runtime.getRuntime().halt(expected && !hostNotReady ? EXIT_OPERATOR_ERROR : EXIT_RESTARTABLE);
        }
    }
}
