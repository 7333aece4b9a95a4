package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.epochlog.launcher.CertificateAuthority;
import io.epochlog.runtime.OperatorException;
import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.security.NodeSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The security settings and files with which a node refuses to start. No port is opened. */
class SecurityConfigTest {
    private final Map<String, String> settings = new HashMap<>(Map.of(
            "node.id",
            "1",
            "node.role",
            "broker",
            "data.directory",
            "data",
            "controllers",
            "7@127.0.0.1:28000",
            "listen.host",
            "0.0.0.0",
            "advertised.host",
            "localhost"));

    @TempDir
    Path directory;

    @BeforeEach
    void createFiles() throws IOException {
        CertificateAuthority nodes = new CertificateAuthority("nodes");
        CertificateAuthority clients = new CertificateAuthority("clients");
        nodes.writeCertificate(directory.resolve("peer-ca.pem"));
        nodes.issueCertificate("epochlog-node-1", List.of(), directory.resolve("node.pem"));
        clients.writeCertificate(directory.resolve("ca.pem"));
        clients.issueCertificate("broker", List.of("localhost"), directory.resolve("broker.pem"));
        writeFile("password", "\uFEFFhunter2-hunter2 \r\n\r\n", "rw-------");
        writeFile("short", "hunter2", "rw-------");
        writeFile("public", "hunter2-hunter2", "rw-r--r--");
        writeFile("node.pem", Files.readString(directory.resolve("node.pem")).replace("\n", " \r\n"), "rw-r-----");
        settings.putAll(Map.of(
                "peer.tls.certificate.file",
                "node.pem",
                "peer.tls.key.file",
                "node.pem",
                "peer.tls.ca.file",
                "peer-ca.pem",
                "client.tls.certificate.file",
                "broker.pem",
                "client.tls.key.file",
                "broker.pem",
                "client.tls.ca.file",
                "ca.pem",
                "client.sasl.mechanisms",
                "plain, SCRAM-SHA-512",
                "client.sasl.bootstrap.user",
                "admin",
                "client.sasl.bootstrap.password.file",
                "password",
                "super.users",
                "User:admin; User:CN=a,O=b"));
    }

    @Test
    void loadsFilesWithByteOrderMarkAndCrlf() {
        NodeSecurity security = loadSecurity();

        assertThat(security.peerTls()).isNotNull();
        assertThat(security.clientPorts().getFirst().tls()).isNotNull();
        assertThat(security.settings().superUsers()).containsExactly("User:CN=a,O=b", "User:admin");
        assertThat(security.settings().bootstrapUsers()).containsOnlyKeys("admin");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "client.tls.ca.file=peer-ca.pem | could pose as a node",
                "node.id=2 | needs CN=epochlog-node-2",
                "peer.tls.ca.file=ca.pem | was not issued by an authority",
                "peer.tls.key.file=broker.pem | is not the key of the certificate",
                "peer.tls.key.file=password | holds no unencrypted PKCS #8 key",
                "peer.tls.ca.file=password | holds no PEM certificate",
                "peer.tls.ca.file=absent | NoSuchFileException",
                "peer.tls.ca.file= | peer.tls.ca.file is required",
                "client.sasl.bootstrap.password.file=short | at least 12 characters",
                "client.sasl.bootstrap.password.file=public | readable by all users",
                "client.sasl.mechanisms=GSSAPI | expected any of",
                "super.users=admin | expected User:name",
                "super.users=User:a,User:b | expected User:name"
            })
    void namesTheProblemAndNoSecret(String setting, String expectedMessage) {
        String[] parts = setting.split("=", 2);
        settings.put(parts[0], parts[1]);

        assertThatThrownBy(this::loadSecurity)
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("hunter2");
    }

    @ParameterizedTest
    @CsvSource({
        "0.0.0.0, peer.*, nodes are not authenticated",
        "0.0.0.0, client.(sasl|tls.ca).*, clients are not authenticated",
        "127.0.0.1, peer.*, could pose as a node"
    })
    void leavesPortOpenOnlyAfterOptOut(String host, String removedKeys, String expectedMessage) {
        settings.put("listen.host", host);
        settings.keySet().removeIf(key -> key.matches(removedKeys));

        assertThatThrownBy(this::loadSecurity).hasMessageContainingAll(expectedMessage, "allow.unauthenticated");
        settings.put("allow.unauthenticated", "true");
        assertThat(loadSecurity().clientPorts().getFirst().tls()).isNotNull();
    }

    @Test
    void refusesPlainWithoutTlsEvenAfterOptOut() {
        settings.put("allow.unauthenticated", "true");
        settings.keySet().removeIf(key -> key.startsWith("client.tls"));

        assertThatThrownBy(this::loadSecurity).hasMessageContaining("PLAIN sends passwords");
    }

    @Test
    void reportsCertificateExpiry() {
        assertThat(loadSecurity().reloader().getCertificateExpiry())
                .isCloseTo(Instant.now().plus(Duration.ofDays(3650)), within(Duration.ofHours(1)));
    }

    private NodeSecurity loadSecurity() {
        return NodeSecurity.load(new NodeConfig(settings, directory));
    }

    private void writeFile(String name, String content, String permissions) throws IOException {
        Files.setPosixFilePermissions(
                Files.writeString(directory.resolve(name), content), PosixFilePermissions.fromString(permissions));
    }
}
