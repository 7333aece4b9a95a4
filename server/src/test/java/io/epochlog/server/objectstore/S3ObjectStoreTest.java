package io.epochlog.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.objectstore.ObjectStoreException;
import io.epochlog.testkit.GarageServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

@EnabledIfEnvironmentVariable(named = GarageServer.PROGRAM_VARIABLE, matches = ".+")
class S3ObjectStoreTest {
    private static GarageServer garage;

    @BeforeAll
    static void startServer(@TempDir Path directory) throws Exception {
        garage = new GarageServer(directory);
    }

    @AfterAll
    static void stopServer() {
        garage.close();
    }

    @Test
    void storesReadsListsAndDeletesObjects() {
        byte[] content = new byte[3 << 20];
        new Random(1).nextBytes(content);
        try (S3ObjectStore store =
                openStore(GarageServer.BUCKET, GarageServer.REGION, garage.getEndpoint(), GarageServer.SECRET_KEY)) {
            store.putObject(
                            "a/1",
                            List.of(
                                    ByteBuffer.wrap(content, 0, 100),
                                    ByteBuffer.wrap(content).position(100).slice()))
                    .join();
            for (String key : List.of("a/2", "a/3", "a/4", "b/1")) {
                store.putObject(key, List.of(ByteBuffer.wrap(content, 7, 9))).join();
            }
            store.deleteObjects(List.of("a/2", "absent")).join();

            assertThat(store.readRange("a/1", 50, 2 << 20).join()).isEqualTo(ByteBuffer.wrap(content, 50, 2 << 20));
            assertThat(store.readRange("a/3", 4, 100).join()).isEqualTo(ByteBuffer.wrap(content, 11, 5));
            assertThat(store.findObjectSize("a/1").join()).isEqualTo(content.length);
            assertThat(store.findObjectSize("a/2").join()).isEqualTo(-1);
            assertThat(store.listKeys("a/", "", 2).join()).containsExactly("a/1", "a/3");
            assertThat(store.listKeys("a/", "a/1", 1_000).join()).containsExactly("a/3", "a/4");
            assertThatThrownBy(store.readRange("a/2", 0, 1)::join)
                    .hasCauseInstanceOf(ObjectStoreException.class)
                    .hasMessageContainingAll("key=a/2", "NoSuchKey");
        }
    }

    @Test
    void garagePassesProbeThatLeavesNoObject() {
        try (S3ObjectStore store =
                openStore(GarageServer.BUCKET, GarageServer.REGION, garage.getEndpoint(), GarageServer.SECRET_KEY)) {
            assertThat(store.findIncompatibility().join()).isEmpty();
            assertThat(store.listKeys("probes/", "", 10).join()).isEmpty();
        }
    }

    @Test
    void errorNamesWrongBucket() {
        assertListingFails(
                openStore("other", GarageServer.REGION, garage.getEndpoint(), GarageServer.SECRET_KEY),
                "object.store.bucket=other does not exist");
    }

    @Test
    void errorNamesWrongRegion() {
        assertListingFails(
                openStore(GarageServer.BUCKET, "eu-west-1", garage.getEndpoint(), GarageServer.SECRET_KEY),
                "object.store.region=eu-west-1 is not");
    }

    @Test
    void errorNamesWrongCredentials() {
        assertListingFails(
                openStore(
                        GarageServer.BUCKET, GarageServer.REGION, garage.getEndpoint(), GarageServer.SECRET_KEY + "1"),
                "AWS_SECRET_ACCESS_KEY");
    }

    @Test
    void errorNamesEndpointThatRefusesConnections() throws IOException {
        try (Socket boundSocket = new Socket()) {
            boundSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            URI endpoint = URI.create("http://127.0.0.1:" + boundSocket.getLocalPort());
            assertListingFails(
                    openStore(GarageServer.BUCKET, GarageServer.REGION, endpoint, GarageServer.SECRET_KEY),
                    "cannot reach object.store.endpoint=" + endpoint);
        }
    }

    @Test
    void errorNamesSilentEndpoint() throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            URI endpoint = URI.create("http://127.0.0.1:" + listener.getLocalPort());
            assertListingFails(
                    openStore(
                            new S3Settings(GarageServer.BUCKET, GarageServer.REGION, endpoint, false, 200),
                            GarageServer.SECRET_KEY),
                    "object.store.endpoint=" + endpoint + " did not answer");
        }
    }

    private static void assertListingFails(S3ObjectStore store, String expectedText) {
        try (store) {
            assertThatThrownBy(store.listKeys("", "", 1)::join)
                    .cause()
                    .isInstanceOf(ObjectStoreException.class)
                    .hasNoCause()
                    .hasMessageContaining(expectedText)
                    .hasMessageNotContainingAny(GarageServer.SECRET_KEY, GarageServer.ACCESS_KEY);
        }
    }

    private static S3ObjectStore openStore(String bucket, String region, URI endpoint, String secretKey) {
        return openStore(new S3Settings(bucket, region, endpoint, false, 60_000), secretKey);
    }

    private static S3ObjectStore openStore(S3Settings settings, String secretKey) {
        return new S3ObjectStore(
                settings,
                StaticCredentialsProvider.create(AwsBasicCredentials.create(GarageServer.ACCESS_KEY, secretKey)));
    }
}
