package io.epochlog.server.config;

import static io.epochlog.server.config.SecurityCatalog.BOOTSTRAP_PASSWORD_FILE;
import static io.epochlog.server.config.SecurityCatalog.BOOTSTRAP_USER;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_CA_FILE;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_CERTIFICATE_FILE;
import static io.epochlog.server.config.SecurityCatalog.CLIENT_KEY_FILE;
import static io.epochlog.server.config.SecurityCatalog.PEER_CA_FILE;
import static io.epochlog.server.config.SecurityCatalog.PEER_CERTIFICATE_FILE;
import static io.epochlog.server.config.SecurityCatalog.PEER_KEY_FILE;
import static io.epochlog.server.config.SecurityCatalog.SASL_MECHANISMS;

import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.runtime.OperatorException;
import java.util.List;

/** Refuses combinations of security keys that are incomplete or that leave a port open by accident. */
record SecurityChecks(NodeConfig config) {
    private static final String OPT_OUT = ", or set allow.unauthenticated=true if the network is trusted";

    void checkKeys() {
        requireTogether(CLIENT_CERTIFICATE_FILE, CLIENT_KEY_FILE);
        requireTogether(PEER_CERTIFICATE_FILE, PEER_KEY_FILE, PEER_CA_FILE);
        requireTogether(BOOTSTRAP_USER, BOOTSTRAP_PASSWORD_FILE);
        requireIfSet(CLIENT_CA_FILE, CLIENT_CERTIFICATE_FILE);
        if (config.mapListeners((_, listener) -> listener.getValue(SASL_MECHANISMS)).stream()
                .allMatch(List::isEmpty)) {
            requireIfSet(BOOTSTRAP_USER, SASL_MECHANISMS);
        }
        if (config.getValue(SASL_MECHANISMS).contains(SecuritySettings.PLAIN) && !isSet(CLIENT_CERTIFICATE_FILE)) {
            throw new OperatorException("client.sasl.mechanisms=PLAIN sends passwords as they are, so it needs "
                    + CLIENT_CERTIFICATE_FILE.key());
        }
        if (!config.getValue(Catalog.ALLOW_UNAUTHENTICATED)) {
            checkExposure();
        }
    }

    private void checkExposure() {
        boolean beyondLoopback = !config.getPeerAddress().getAddress().isLoopbackAddress();
        String exposure = "listen.host=" + config.getValue(Catalog.LISTEN_HOST) + " is beyond loopback and ";
        if (beyondLoopback && !isSet(PEER_CERTIFICATE_FILE)) {
            throw new OperatorException(
                    exposure + "nodes are not authenticated; set " + PEER_CERTIFICATE_FILE.key() + OPT_OUT);
        }
        if (beyondLoopback && config.isBroker() && !config.authenticatesClients()) {
            throw new OperatorException(exposure + "clients are not authenticated; set " + SASL_MECHANISMS.key()
                    + " or " + CLIENT_CA_FILE.key() + OPT_OUT);
        }
        if (config.authenticatesClients() && !isSet(PEER_CERTIFICATE_FILE)) {
            throw new OperatorException("clients are authenticated, but could pose as a node on peer.port; set "
                    + PEER_CERTIFICATE_FILE.key() + OPT_OUT);
        }
    }

    private void requireTogether(Setting<?>... settings) {
        for (Setting<?> setting : settings) {
            for (Setting<?> other : settings) {
                requireIfSet(setting, other);
            }
        }
    }

    private void requireIfSet(Setting<?> setting, Setting<?> required) {
        if (isSet(setting) && !isSet(required)) {
            throw new OperatorException(setting.key() + " is set, so " + required.key() + " is required");
        }
    }

    private boolean isSet(Setting<?> setting) {
        return !"".equals(config.getEntries().get(setting.key()));
    }
}
