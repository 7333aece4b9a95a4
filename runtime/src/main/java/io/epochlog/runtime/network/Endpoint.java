package io.epochlog.runtime.network;

/** A TCP address. */
public record Endpoint(String host, int port) {
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
