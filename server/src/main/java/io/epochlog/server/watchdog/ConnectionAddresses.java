package io.epochlog.server.watchdog;

import java.net.InetAddress;
import java.net.InetSocketAddress;

/** The two ends of a client connection. */
record ConnectionAddresses(InetSocketAddress localAddress, InetSocketAddress clientAddress) {
    static ConnectionAddresses parseText(String text) {
        String[] fields = text.split(" ", -1);
        return new ConnectionAddresses(parseAddress(fields[0], fields[1]), parseAddress(fields[2], fields[3]));
    }

    String formatText() {
        return formatAddress(localAddress) + " " + formatAddress(clientAddress);
    }

    static InetSocketAddress parseAddress(String host, String port) {
        return new InetSocketAddress(InetAddress.ofLiteral(host), Integer.parseInt(port));
    }

    static String formatAddress(InetSocketAddress address) {
        return address.getAddress().getHostAddress() + " " + address.getPort();
    }
}
