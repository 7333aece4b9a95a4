package io.epochlog.launcher;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;

/** A node between its start and its readiness. Its output begins at {@code logStartPosition} of {@code logFile}. */
record StartingNode(NodeSpec node, NodeProcess process, Path logFile, long logStartPosition, boolean hasMetricsPort) {
    private static final int PROBE_TIMEOUT_MS = 2_000;
    private static final int REPORTED_LINE_COUNT = 5;

    boolean isListening() {
        return process.isListening(node.listPorts().stream()
                .filter(port -> hasMetricsPort || port != node.metricsPort())
                .toList());
    }

    /** Checks the owner of the ports first, so that another cluster's node cannot answer for this one. */
    boolean isReady() {
        if (!isListening()) {
            return false;
        }
        if (!hasMetricsPort) {
            return true;
        }
        try {
            // A broker with a full disk has started too.
            URI uri = URI.create("http://" + node.host() + ":" + node.metricsPort() + "/health/ready?exclude=appends");
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(PROBE_TIMEOUT_MS);
            connection.setReadTimeout(PROBE_TIMEOUT_MS);
            try {
                return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return false;
        }
    }

    LauncherException createFailure(String problem) {
        return new LauncherException("%s %s. Its last output in %s:%n%s"
                .formatted(
                        node,
                        problem,
                        logFile,
                        LogFiles.readTail(logFile, logStartPosition, REPORTED_LINE_COUNT)
                                .indent(2)
                                .stripTrailing()));
    }
}
