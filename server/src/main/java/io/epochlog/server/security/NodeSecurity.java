package io.epochlog.server.security;

import static io.epochlog.server.config.SecurityCatalog.BOOTSTRAP_PASSWORD_FILE;
import static io.epochlog.server.config.SecurityCatalog.BOOTSTRAP_USER;
import static io.epochlog.server.config.SecurityCatalog.SASL_MECHANISMS;
import static io.epochlog.server.config.SecurityCatalog.SUPER_USERS;

import io.epochlog.kafka.connection.ClientListener;
import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.server.config.NodeConfig;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A node's authentication settings, which are loaded once, and its TLS contexts, which {@code reloader} keeps current. */
public record NodeSecurity(
        @Nullable PeerTls peerTls, List<ClientPort> clientPorts, SecuritySettings settings, TlsReloader reloader) {
    /** One listener for clients, with its address and security. */
    public record ClientPort(
            InetSocketAddress address, @Nullable TlsContext tls, ClientListener listener) {}

    /** Reads the files that {@code config} names. */
    public static NodeSecurity load(NodeConfig config) {
        TlsReloader reloader = new TlsReloader(config);
        NodeTls tls = reloader.getTls();
        if (!config.isBroker()) {
            return new NodeSecurity(tls.peerTls(), List.of(), SecuritySettings.DISABLED, reloader);
        }
        String bootstrapUser = config.getValue(BOOTSTRAP_USER);
        return new NodeSecurity(
                tls.peerTls(),
                config.mapListeners((name, listener) -> new ClientPort(
                        listener.getKafkaAddress(),
                        tls.contextsByListener().get(name),
                        new ClientListener(
                                name, !listener.authenticatesClients(), listener.getValue(SASL_MECHANISMS)))),
                new SecuritySettings(
                        config.enforcesAcls(),
                        config.getValue(SASL_MECHANISMS),
                        config.getValue(SUPER_USERS),
                        bootstrapUser.isEmpty()
                                ? Map.of()
                                : Map.of(
                                        bootstrapUser,
                                        SecuritySettings.createVerifiers(
                                                new SecurityFiles(config).readPassword(BOOTSTRAP_PASSWORD_FILE)))),
                reloader);
    }
}
