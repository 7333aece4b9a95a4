package io.epochlog.server.config;

import io.epochlog.kafka.sasl.SecuritySettings;
import io.epochlog.metadata.security.Acl;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The configuration keys of TLS and authentication. No value is a secret: keys and passwords are in files. */
public final class SecurityCatalog {
    public static final Setting<Optional<Path>> CLIENT_CERTIFICATE_FILE = createFileSetting(
            "client.tls.certificate.file", "The certificate chain of kafka.port, in PEM. Turns TLS on for clients.");
    public static final Setting<Optional<Path>> CLIENT_KEY_FILE = createFileSetting(
            "client.tls.key.file", "The unencrypted private key of that certificate, in PEM (PKCS #8).");
    public static final Setting<Optional<Path>> CLIENT_CA_FILE = createFileSetting(
            "client.tls.ca.file",
            "The authorities whose certificates authenticate clients, in PEM. Turns mutual TLS and ACLs on.");

    /**
     * {@code jdk} accepts every type of client key, and the Java client's key updates. It is off because it triples the CPU time of the
     * handshakes after a restart. Select it for clients with such a key, best on a listener of their own (journal/security.md).
     */
    public static final Setting<String> CLIENT_PROVIDER = new Setting<>(
            "client.tls.provider",
            ValueType.createChoice("auto", "jdk"),
            "auto",
            "auto prefers BoringSSL. jdk accepts P-521, EdDSA and RSASSA-PSS client keys under any authority, and takes three times the CPU for a handshake.",
            null);

    public static final Setting<List<String>> SASL_MECHANISMS = new Setting<>(
            "client.sasl.mechanisms",
            new ValueType<>(
                    "any of " + String.join(",", SecuritySettings.SASL_MECHANISMS), SecurityCatalog::parseMechanisms),
            "",
            "Turns SASL and ACLs on. PLAIN needs TLS.",
            null);
    public static final Setting<String> BOOTSTRAP_USER = new Setting<>(
            "client.sasl.bootstrap.user",
            ValueType.LABEL,
            "",
            "A SASL user that exists until credentials are stored under the same name. List it in super.users.",
            null);
    public static final Setting<Optional<Path>> BOOTSTRAP_PASSWORD_FILE = createFileSetting(
            "client.sasl.bootstrap.password.file", "Holds that user's password, of at least 12 characters.");
    public static final Setting<Set<String>> SUPER_USERS = new Setting<>(
            "super.users",
            new ValueType<>("User:name;...", SecurityCatalog::parsePrincipals),
            "",
            "Principals that may do everything, whatever the ACLs say.",
            null);
    public static final Setting<Optional<Path>> PEER_CERTIFICATE_FILE = createFileSetting(
            "peer.tls.certificate.file",
            "This node's certificate chain, with CN=epochlog-node-ID, in PEM. Turns mutual TLS on between nodes.");
    public static final Setting<Optional<Path>> PEER_KEY_FILE = createFileSetting(
            "peer.tls.key.file", "The unencrypted private key of that certificate, in PEM (PKCS #8).");
    public static final Setting<Optional<Path>> PEER_CA_FILE = createFileSetting(
            "peer.tls.ca.file",
            "The authorities of the nodes' certificates, in PEM. They must not issue client certificates.");

    static final List<Setting<?>> SETTINGS = List.of(
            CLIENT_CERTIFICATE_FILE,
            CLIENT_KEY_FILE,
            CLIENT_CA_FILE,
            CLIENT_PROVIDER,
            SASL_MECHANISMS,
            BOOTSTRAP_USER,
            BOOTSTRAP_PASSWORD_FILE,
            SUPER_USERS,
            PEER_CERTIFICATE_FILE,
            PEER_KEY_FILE,
            PEER_CA_FILE);

    private SecurityCatalog() {}

    private static Setting<Optional<Path>> createFileSetting(String key, String description) {
        return new Setting<>(
                key,
                new ValueType<>("a path", text -> text.isEmpty() ? Optional.empty() : Optional.of(Path.of(text))),
                "",
                description,
                null);
    }

    private static List<String> parseMechanisms(String text) {
        List<String> mechanisms = ValueType.splitList(text.toUpperCase(java.util.Locale.ROOT))
                .distinct()
                .toList();
        ValueType.requireValid(SecuritySettings.SASL_MECHANISMS.containsAll(mechanisms));
        return mechanisms;
    }

    /** The separator is a semicolon because a certificate's subject contains commas. */
    private static Set<String> parsePrincipals(String text) {
        Set<String> principals = Stream.of(text.split(";", -1))
                .map(String::strip)
                .filter(item -> !item.isEmpty())
                .collect(Collectors.toCollection(TreeSet::new));
        ValueType.requireValid(principals.stream()
                .allMatch(principal -> principal.startsWith(Acl.USER_PREFIX)
                        && !principal.equals(Acl.USER_PREFIX)
                        && !principal.equals(Acl.ANY_PRINCIPAL)
                        && !principal.matches(".*,\\s*User:.*")));
        return principals;
    }
}
