package io.epochlog.server.watchdog;

import io.epochlog.runtime.network.ExitReport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sends the broker's encoded {@link ExitReport} to the controllers. Confined to the watchdog's input thread. */
final class ExitReporter {
    private final Map<String, InetSocketAddress> addressesByControllerId = new HashMap<>();
    private byte[] report = new byte[0];

    void setReport(String hexText) {
        report = HexFormat.of().parseHex(hexText);
    }

    /** {@code text} is the node ID, the address and the port, separated by spaces. */
    void putController(String text) {
        String[] fields = text.split(" ", -1);
        addressesByControllerId.put(fields[0], ConnectionAddresses.parseAddress(fields[1], fields[2]));
    }

    /** Blocks until each controller has the report or has timed out. */
    void sendReport() {
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            addressesByControllerId.values().forEach(address -> executor.execute(() -> writeReport(address)));
        }
    }

    /** Sends a report to this process, so that the real one waits for no class loading. */
    static void warmUp() {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            ExitReporter reporter = new ExitReporter();
            reporter.setReport("00");
            reporter.putController(
                    "0 " + ConnectionAddresses.formatAddress((InetSocketAddress) listener.getLocalSocketAddress()));
            reporter.sendReport();
        } catch (IOException failure) {
            System.out.println("the exit report is not warmed up: " + failure.getMessage());
        }
    }

    private void writeReport(InetSocketAddress address) {
        try (Socket socket = new Socket(Proxy.NO_PROXY)) {
            socket.connect(address, ExitReport.SEND_TIMEOUT_MS);
            socket.getOutputStream().write(report);
        } catch (IOException _) {
            // That controller waits for the broker's last confirmation to expire instead.
        }
    }
}
