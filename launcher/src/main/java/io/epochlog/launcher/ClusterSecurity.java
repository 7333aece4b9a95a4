package io.epochlog.launcher;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;

/**
 * The certificates, the first user and the client settings of a secure local cluster. Nodes and clients have separate
 * authorities. The user and the client certificate are both named {@link #ADMIN_NAME}, and are super users.
 */
public record ClusterSecurity(ClusterDirectory directory) {
    public static final String ADMIN_NAME = "admin";

    /** Nodes resolve these paths against the directory of their configuration file. */
    private static final String PATH_PREFIX = "../security/";

    private static final String CLIENT_CA_FILE = "ca.pem";
    private static final String PEER_CA_FILE = "peer-ca.pem";
    private static final String BROKER_FILE = "broker.pem";
    private static final String PASSWORD_FILE = "admin.password";
    private static final int PASSWORD_BYTES = 16;

    /** The settings that make a {@link ClusterSpec} secure. */
    public static Map<String, String> createSettings() {
        return Map.of(
                "client.tls.certificate.file", PATH_PREFIX + BROKER_FILE,
                "client.tls.key.file", PATH_PREFIX + BROKER_FILE,
                "client.tls.ca.file", PATH_PREFIX + CLIENT_CA_FILE,
                "client.sasl.mechanisms", "SCRAM-SHA-256,SCRAM-SHA-512,PLAIN",
                "client.sasl.bootstrap.user", ADMIN_NAME,
                "client.sasl.bootstrap.password.file", PATH_PREFIX + PASSWORD_FILE,
                "super.users", "User:" + ADMIN_NAME + ";User:CN=" + ADMIN_NAME,
                "peer.tls.ca.file", PATH_PREFIX + PEER_CA_FILE);
    }

    public static boolean isSecure(ClusterSpec spec) {
        return (PATH_PREFIX + PEER_CA_FILE).equals(spec.settings().get("peer.tls.ca.file"));
    }

    public Path getAuthorityFile() {
        return getFile(CLIENT_CA_FILE);
    }

    /** Returns the file with the administrator's client certificate and its key. */
    public Path getAdminCertificateFile() {
        return getFile(ADMIN_NAME + ".pem");
    }

    public Path getNodeCertificateFile(int nodeId) {
        return getFile(formatNodeFileName(nodeId));
    }

    /** Returns the properties file with which a Java client connects as the administrator. */
    public Path getClientConfigFile() {
        return directory.root().resolve("client.properties");
    }

    public String readAdminPassword() {
        try {
            return Files.readString(getFile(PASSWORD_FILE)).strip();
        } catch (IOException e) {
            throw new LauncherException("cannot read " + getFile(PASSWORD_FILE), e);
        }
    }

    /** Uses the certificate, which stays valid when the administrator's password is changed. */
    Map<String, String> createClientSettings() {
        return Map.of(
                "security.protocol", "SSL",
                "ssl.truststore.type", "PEM",
                "ssl.truststore.location", getAuthorityFile().toString(),
                "ssl.keystore.type", "PEM",
                "ssl.keystore.location", getAdminCertificateFile().toString());
    }

    static Map<String, String> createNodeSettings(int nodeId) {
        String path = PATH_PREFIX + formatNodeFileName(nodeId);
        return Map.of("peer.tls.certificate.file", path, "peer.tls.key.file", path);
    }

    /** Creates the certificates and the password unless they exist, and rewrites the client settings. */
    void writeFiles(ClusterSpec spec) throws IOException {
        if (!Files.exists(getFile(PASSWORD_FILE))) {
            if (Files.exists(getClientConfigFile()) && Files.exists(getAuthorityFile())) {
                throw new LauncherException("%s is missing; restore it, or delete %s to replace all certificates"
                        .formatted(getFile(PASSWORD_FILE), getFile("")));
            }
            createCredentials(spec);
        }
        Properties properties = new Properties();
        properties.putAll(createClientSettings());
        properties.put("bootstrap.servers", spec.formatBootstrapServers());
        StringWriter text = new StringWriter();
        properties.store(text, "Connects as the super user. Rewritten by every 'epochlog cluster start'.");
        Files.writeString(getClientConfigFile(), text.toString());
    }

    /** The password file is written last, so it marks a complete set. */
    private void createCredentials(ClusterSpec spec) throws IOException {
        Files.createDirectories(getFile(""));
        CertificateAuthority peerAuthority = new CertificateAuthority("epochlog nodes");
        peerAuthority.writeCertificate(getFile(PEER_CA_FILE));
        Set<String> hosts = new TreeSet<>(List.of("localhost"));
        // The authority's key is not stored, so controllers that may be added later get their certificates now.
        for (NodeSpec node : (spec.controllerCount() == 3 ? spec.withAddedControllers() : spec).listNodes()) {
            peerAuthority.issueCertificate("epochlog-node-" + node.id(), List.of(), getNodeCertificateFile(node.id()));
            hosts.add(node.host());
        }
        CertificateAuthority clientAuthority = new CertificateAuthority("epochlog clients");
        clientAuthority.writeCertificate(getAuthorityFile());
        clientAuthority.issueCertificate("epochlog-broker", List.copyOf(hosts), getFile(BROKER_FILE));
        clientAuthority.issueCertificate(ADMIN_NAME, List.of(), getAdminCertificateFile());
        byte[] password = new byte[PASSWORD_BYTES];
        new SecureRandom().nextBytes(password);
        CertificateAuthority.writeSecret(getFile(PASSWORD_FILE), HexFormat.of().formatHex(password) + "\n");
    }

    private Path getFile(String name) {
        return directory.root().resolve("security").resolve(name);
    }

    private static String formatNodeFileName(int nodeId) {
        return "node-" + nodeId + ".pem";
    }
}
