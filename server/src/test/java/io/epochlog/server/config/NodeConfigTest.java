package io.epochlog.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.metadata.BrokerProfile;
import io.epochlog.replication.api.ReplicationSettings;
import io.epochlog.runtime.OperatorException;
import io.epochlog.runtime.network.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
    private static final String BROKER =
            "node.id=1\nnode.role=broker\ndata.directory=data\ncontrollers=7@127.0.0.1:23900\n";

    @TempDir
    Path directory;

    private NodeConfig readConfig(String text) throws IOException {
        return NodeConfig.readConfig(Files.writeString(directory.resolve("node.properties"), text), Map.of());
    }

    @Test
    void exportsNoNamesByDefaultIfClientsAuthenticate() throws IOException {
        String securedBroker = BROKER + "client.sasl.mechanisms=SCRAM-SHA-256\nallow.unauthenticated=true\n";

        assertThat(readConfig(BROKER).getMaxSeriesCount()).isEqualTo(50_000);
        assertThat(readConfig(securedBroker).getMaxSeriesCount()).isZero();
        assertThat(readConfig(securedBroker + "metrics.max.series=7").getMaxSeriesCount())
                .isEqualTo(7);
    }

    @Test
    void readsFileWithByteOrderMarkCrlfAndStraySpaces() throws IOException {
        NodeConfig config = readConfig("\uFEFFnode.id = 8 \r\n\r\n# comment\r\n  node.role=Controller\t\r\n"
                + "data.directory=data \r\ncontrollers= 7@localhost:23900 , 8@[::1]:23901,9@localhost:23902,\r\n");

        assertThat(config.isBroker()).isFalse();
        assertThat(config.getDataDirectory()).isEqualTo(directory.resolve("data"));
        assertThat(config.getValue(Catalog.CONTROLLERS))
                .isEqualTo(Map.of(
                        9,
                        new Endpoint("localhost", 23_902),
                        7,
                        new Endpoint("localhost", 23_900),
                        8,
                        new Endpoint("::1", 23_901)));
        assertThat(config.getPeerAddress()).isEqualTo(new InetSocketAddress("127.0.0.1", 23_901));
    }

    @Test
    void acceptsKeyOfEarlierReleaseThatHasNoEffect() throws IOException {
        assertThat(readConfig(BROKER + "fetch.pacing.response.rate=12000").getEntries())
                .isEqualTo(readConfig(BROKER).getEntries());
    }

    @Test
    void acceptsSpacesAroundTheSeparatorOfSuperUsers() {
        assertThat(SecurityCatalog.SUPER_USERS.parseValue("User:a ; User:b ;")).hasSize(2);
    }

    @Test
    void replacesOnlyConfiguredComponentsOfModuleSettings() throws IOException {
        NodeConfig config = readConfig(BROKER + "fetch.max.pacing.ms=7");

        assertThat(config.applySettings(KafkaApiSettings.DEFAULTS))
                .isEqualTo(KafkaApiSettings.DEFAULTS.withMaxFetchPacingMs(7));
        assertThat(config.applySettings(ReplicationSettings.DEFAULTS)).isEqualTo(ReplicationSettings.DEFAULTS);
    }

    @Test
    void usesNetworkThreadsFromFourCores() throws IOException {
        NodeConfig config = readConfig(BROKER);

        assertThat(IntStream.of(1, 2, 3, 4, 8, 64).map(config::computeNetworkThreadCount))
                .containsExactly(0, 1, 1, 2, 4, 4);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            kafka.prot=1                                   | unknown key kafka.prot; did you mean kafka.port?
            kafka.port=70000                               | kafka.port=70000 is invalid: expected a port from 1 to 65535
            kafka.port=9094                                | must differ
            advertised.host=h:9                            | without a port
            advertised.host=10.0.0.1:9092                  | without a port
            advertised.host=0.0.0.0                        | advertised.host is a wildcard
            rack=$RACK                                     | variables and ~ are not expanded
            rack=a # first row                             | a comment needs a line of its own
            rack=a \\u003B first row                       | a comment needs a line of its own
            rack=a ! first row                             | a comment needs a line of its own
            rack=a // first row                            | a comment needs a line of its own
            node.id=2                                      | node.id is set more than once
            allow.unauthenticated=yes                      | expected true or false
            listen.host=0.0.0.0                            | set allow.unauthenticated=true
            listen.host=0.0.0.0;allow.unauthenticated=true | advertised.host is required
            rack=\\uZZZZ                                    | cannot read the file
            """)
    void namesTheCauseOfAnError(String lines, String expectedMessage) {
        assertThatThrownBy(() -> readConfig(BROKER + lines.replace(';', '\n')))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining("node.properties: ")
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            node.id=1         | ''                            | node.id is required
            =data             | =da\\uD800ta                  | expected a path in the encoding of LANG
            =data             | =${DATA_DIRECTORY}            | variables and ~ are not expanded
            =data             | =~/data                       | variables and ~ are not expanded
            =data             | ="/var/data"                  | must not be quoted
            =data             | =/a,/a/b                      | a directory inside it
            =data             | =/a,                          | several with commas between them
            =data             | =/a:/b                        | several with commas between them
            node.id=1         | node.id=7                     | must not be listed in controllers
            broker            | controller                    | must be listed in controllers
            7@127.0.0.1:23900 | 127.0.0.1:23900               | expected id@host:port
            7@127.0.0.1:23900 | 7@localhost:1,7@localhost:2   | distinct IDs
            7@127.0.0.1:23900 | 7@localhost:1,8@localhost:1   | distinct IDs and addresses
            """)
    void checksRequiredKeys(String original, String replacement, String expectedMessage) {
        assertThatThrownBy(() -> readConfig(BROKER.replace(original, replacement)))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void manualListsEverySetting() throws IOException {
        Path expectedTable = Files.writeString(Path.of("target/configuration-table.md"), Catalog.formatTable());

        assertThat(Files.readString(Path.of("../docs/reference/configuration.md")))
                .withFailMessage(
                        "docs/reference/configuration.md must end with the table in %s", expectedTable.toAbsolutePath())
                .endsWith(Catalog.formatTable());
    }

    @Test
    void environmentOverridesFileOrReplacesIt() throws IOException {
        Path file = Files.writeString(directory.resolve("node.properties"), BROKER);
        assertThat(NodeConfig.readConfig(
                                file, Map.of("EPOCHLOG_CONFIG_NODE_ID", " 4 ", "EPOCHLOG_JVM_OPTIONS", "-Xmx1g"))
                        .getNodeId())
                .isEqualTo(4);
        assertThatThrownBy(() -> NodeConfig.readConfig(file, Map.of("EPOCHLOG_CONFIG_KAFKA_PROT", "4")))
                .hasMessageContainingAll("EPOCHLOG_CONFIG_*", "did you mean kafka.port?");
        assertThatThrownBy(() -> NodeConfig.readConfig(null, Map.of()))
                .hasMessageContainingAll("no --config", "node.id is required");
    }

    @Test
    void advertisesEachListener() throws IOException {
        BrokerProfile profile = readConfig(
                        BROKER
                                + "advertised.kafka.port=19092\nlistener.outside.port=9095\nlistener.outside.advertised.host=gateway.test\nlistener.outside.advertised.port=443\nlistener.local.port=9096")
                .getBrokerProfile();
        assertThat(profile.listenerEndpoints())
                .isEqualTo(
                        Map.of("outside", new Endpoint("gateway.test", 443), "local", new Endpoint("127.0.0.1", 9096)));
        assertThat(profile.kafkaEndpoint()).isEqualTo(new Endpoint("127.0.0.1", 19_092));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        listener.a.prot=1 | unknown key listener.a.prot
        listener.a.host=127.0.0.2 | listener.a.port is required
        listener.a.port=9092 | must differ
        listener.a.port=70000 | listener.a.port=70000 is invalid
        listener.a.port=1;listener.a.sasl.mechanisms=PLAIN | needs listener.a.tls.certificate.file
        listener.a.port=1;listener.a.host=0.0.0.0 | listener.a.host=0.0.0.0 is beyond loopback
        """)
    void refusesInvalidListener(String entries, String expectedMessage) {
        assertThatThrownBy(() -> readConfig(BROKER + entries.replace(';', '\n')))
                .hasMessageContaining(expectedMessage);
    }
}
