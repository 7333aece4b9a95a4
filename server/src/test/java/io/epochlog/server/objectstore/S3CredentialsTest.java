package io.epochlog.server.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import io.epochlog.runtime.objectstore.ObjectStoreException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.RestoreSystemProperties;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/** Instance metadata is disabled, and STS is a mock on the loopback interface. */
@RestoreSystemProperties
class S3CredentialsTest {
    private static final String ROLE_ARN = "arn:aws:iam::123456789012:role/broker";
    private static final String STS_RESPONSE = """
            <%1$sResponse><%1$sResult><Credentials>
              <AccessKeyId>%1$s</AccessKeyId><SecretAccessKey>test</SecretAccessKey>
              <SessionToken>test</SessionToken><Expiration>2999-01-01T00:00:00Z</Expiration>
            </Credentials></%1$sResult></%1$sResponse>""";

    private static final String PROFILE = "[default]\naws_access_key_id=%s\naws_secret_access_key=test\n";

    private Path directory;
    private HttpServer sts;
    private AwsCredentialsProvider provider;

    @BeforeEach
    void createProvider(@TempDir Path temporaryDirectory) throws IOException {
        directory = temporaryDirectory;
        sts = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        sts.createContext("/", exchange -> {
            try (exchange) {
                boolean hasToken =
                        new String(exchange.getRequestBody().readAllBytes(), UTF_8).contains("WebIdentityToken=token");
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody()
                        .write(STS_RESPONSE
                                .formatted(hasToken ? "AssumeRoleWithWebIdentity" : "AssumeRole")
                                .getBytes(UTF_8));
            }
        });
        sts.start();
        assumeTrue(
                System.getenv("AWS_ACCESS_KEY_ID") == null && System.getenv("AWS_ROLE_ARN") == null,
                "the environment has credentials of its own");
        System.setProperty(
                "aws.endpointUrlSts", "http://127.0.0.1:" + sts.getAddress().getPort());
        System.setProperty(
                "aws.sharedCredentialsFile", directory.resolve("credentials").toString());
        System.setProperty("aws.configFile", directory.resolve("config").toString());
        System.setProperty("aws.profile", "default");
        provider = S3Credentials.createProvider(new S3Settings("logs", "eu-west-1", null, false, 60_000));
    }

    @AfterEach
    void stopServer() {
        sts.stop(0);
    }

    @Test
    void readsCredentialsFileThatIsCreatedAfterStart() throws IOException {
        assertThatThrownBy(provider::resolveCredentials).isInstanceOf(ObjectStoreException.class);

        Files.writeString(
                directory.resolve("credentials"), "[default]\naws_access_key_id=test\naws_secret_access_key=test\n");

        assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("test");
    }

    @Test
    void readsReplacementWithOlderModificationTime() throws IOException {
        Path credentialsFile = Files.writeString(directory.resolve("credentials"), PROFILE.formatted("old"));
        Path stagedFile = Files.writeString(directory.resolve("staged"), PROFILE.formatted("new"));
        Files.setLastModifiedTime(stagedFile, FileTime.fromMillis(0));
        assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("old");

        Files.move(stagedFile, credentialsFile, StandardCopyOption.ATOMIC_MOVE);

        assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("new");
    }

    @Test
    void readsCredentialsFileThatIsCreatedBesideConfigFileWithKeys() throws IOException {
        Files.writeString(directory.resolve("config"), PROFILE.formatted("old"));
        assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("old");

        Files.writeString(directory.resolve("credentials"), PROFILE.formatted("new"));

        assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("new");
    }

    @Test
    void keepsAssumedRoleWhileFilesAreUnchanged() throws IOException {
        assumesRoleOfProfile();
        sts.stop(0);

        assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("AssumeRole");
    }

    @Test
    void assumesRoleOfWebIdentity() throws IOException {
        System.setProperty("aws.roleArn", ROLE_ARN);
        System.setProperty(
                "aws.webIdentityTokenFile",
                Files.writeString(directory.resolve("token"), "token").toString());

        assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("AssumeRoleWithWebIdentity");
    }

    @Test
    void assumesRoleOfProfile() throws IOException {
        Files.writeString(
                directory.resolve("credentials"), "[source]\naws_access_key_id=test\naws_secret_access_key=test\n");
        Files.writeString(directory.resolve("config"), "[default]\nsource_profile=source\nrole_arn=" + ROLE_ARN + "\n");

        assertThat(provider.resolveCredentials().accessKeyId()).isEqualTo("AssumeRole");
    }
}
