package io.epochlog.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.server.config.NodeConfig;
import io.epochlog.server.security.NodeSecurity;
import io.epochlog.server.security.TlsContext;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import javax.net.SocketFactory;

/** The TLS of a listener, and the JDK's client sockets that trust it. */
record SelfSignedTls(TlsContext context, SocketFactory socketFactory) {
    /** {@code provider} is a value of {@code client.tls.provider}. */
    static SelfSignedTls createInDirectory(Path directory, String provider) throws Exception {
        Process process = new ProcessBuilder(
                        "openssl req -x509 -newkey rsa:2048 -noenc -subj /CN=broker -keyout broker.key -out broker.pem"
                                .split(" "))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        NodeConfig config = new NodeConfig(
                Map.of(
                        "node.id", "1",
                        "node.role", "broker",
                        "data.directory", "data",
                        "controllers", "7@127.0.0.1:28000",
                        "client.tls.certificate.file", "broker.pem",
                        "client.tls.key.file", "broker.key",
                        "client.tls.provider", provider),
                directory);
        TlsContext context = Objects.requireNonNull(
                NodeSecurity.load(config).clientPorts().getFirst().tls());
        JdkSslContext client = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("broker.pem").toFile())
                .build();
        return new SelfSignedTls(context, client.context().getSocketFactory());
    }
}
