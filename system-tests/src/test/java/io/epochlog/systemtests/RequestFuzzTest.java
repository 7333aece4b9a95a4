package io.epochlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.launcher.ClusterSecurity;
import io.epochlog.launcher.ClusterSpec;
import io.epochlog.launcher.NodeSpec;
import io.epochlog.systemtests.fixture.ClusterFixture;
import io.epochlog.systemtests.fixture.LogRecord;
import io.epochlog.systemtests.fixture.StockClients;
import io.epochlog.systemtests.fixture.TlsConnections;
import io.epochlog.wire.BlockingConnection;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Well-formed group, SASL, ACL and admin requests with extreme field values, from a super user. No node may stop. */
@Tag("long")
class RequestFuzzTest {
    private static final String NAME = "events";
    private static final Set<ApiKeys> SKIPPED_APIS = Set.of(ApiKeys.PRODUCE, ApiKeys.FETCH);
    private static final List<String> STRINGS = List.of(
            "",
            "*",
            "0",
            "-1",
            "\0",
            "%s${x}",
            "99999999999999999999",
            "retention.ms",
            "User:a",
            "consumer",
            "PLAIN",
            "SCRAM-SHA-256",
            "__consumer_offsets",
            "([a-z]{1,1000}){1,1000}",
            "x".repeat(32_767),
            "€".repeat(10_922));
    private static final List<Long> NUMBERS = List.of(
            Long.MIN_VALUE,
            (long) Integer.MIN_VALUE,
            -2L,
            -1L,
            -1L,
            0L,
            0L,
            0L,
            1L,
            2L,
            2L,
            3L,
            4L,
            1_000L,
            (long) Integer.MAX_VALUE,
            Long.MAX_VALUE);
    private static final int MAX_REQUEST_BYTES = 15 << 20;

    @RegisterExtension
    final ClusterFixture fixture = new ClusterFixture(
            ClusterSpec.DEFAULTS.withControllerCount(1).withSettings(ClusterSecurity.createSettings()));

    private final RandomGenerator random = new SplittableRandom(Long.getLong("fuzz.seed", 1));
    private boolean longArrayAllowed;

    @Test
    void answersOrDisconnectsEveryRequest() throws Exception {
        StockClients clients = fixture.getClients();
        clients.createTopic(NAME, 3);
        clients.fetchCommittedOffsets(NAME);
        TlsConnections connections = new TlsConnections(fixture.getCluster());
        Map<ApiKeys, Long> maxLatenciesMs = new TreeMap<>();
        for (NodeSpec broker : fixture.getCluster().getBrokers()) {
            BlockingConnection connection = connections.connectTo(broker);
            List<ApiKeys> apis = connection
                    .sendRequest(new ApiVersionsRequest.Builder().build(), ApiVersionsResponse.class)
                    .data()
                    .apiKeys()
                    .stream()
                    .map(api -> ApiKeys.forId(api.apiKey()))
                    .filter(api -> !SKIPPED_APIS.contains(api))
                    .toList();
            for (int step = 0; step < Integer.getInteger("fuzz.requests", 400); step++) {
                ApiKeys api = chooseElement(apis);
                ByteBuffer request = createRequest(api);
                long startNanos = System.nanoTime();
                if (!isAnswered(connection, request)) {
                    connection.close();
                    connection = connections.connectTo(broker);
                }
                maxLatenciesMs.merge(api, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos), Math::max);
            }
            connection.close();
            assertThat(fixture.readMetric(broker.id(), "group_unexpected_errors_total"))
                    .isZero();
        }
        System.out.println("Highest latency in milliseconds: " + maxLatenciesMs);

        List<LogRecord> records = clients.produceRecords(clients.createTopic("afterwards", 3), 100);
        assertThat(clients.readTopic("afterwards")).isEqualTo(records);
    }

    private static boolean isAnswered(BlockingConnection connection, ByteBuffer request) throws SocketTimeoutException {
        try {
            connection.writeFrame(request);
            connection.readFrame();
            return true;
        } catch (SocketTimeoutException exception) {
            throw exception;
        } catch (IOException _) {
            return false;
        }
    }

    private ByteBuffer createRequest(ApiKeys api) {
        short version = (short) random.nextInt(api.oldestVersion(), api.latestVersion(false) + 1);
        longArrayAllowed = random.nextInt(4) == 0;
        Struct body = createStruct(api.messageType.requestSchemas()[version]);
        ByteBuffer header = MessageUtil.toByteBufferAccessor(
                        new RequestHeader(api, version, "fuzz", 0).data(), api.requestHeaderVersion(version))
                .buffer();
        ByteBuffer request =
                ByteBuffer.allocate(header.remaining() + body.sizeOf()).put(header);
        body.writeTo(request);
        return request.flip();
    }

    private Struct createStruct(Schema schema) {
        Struct struct = new Struct(schema);
        for (BoundField field : schema.fields()) {
            struct.set(field, createValue(field.def.type));
        }
        return struct;
    }

    private @Nullable Object createValue(Type type) {
        if (type.isNullable() && random.nextInt(4) == 0) {
            return null;
        }
        if (type.arrayElementType().isPresent()) {
            return createArray(type.arrayElementType().get());
        }
        if (type instanceof Schema schema) {
            return createStruct(schema);
        }
        Long number = chooseElement(NUMBERS);
        return switch (type.toString().replaceAll("COMPACT_|NULLABLE_", "")) {
            case "STRING" -> random.nextBoolean() ? NAME : chooseElement(STRINGS);
            case "UUID" -> random.nextBoolean() ? Uuid.ZERO_UUID : new Uuid(number, number);
            case "BOOLEAN" -> random.nextBoolean();
            case "FLOAT64" -> number.doubleValue();
            case "INT8" -> number.byteValue();
            case "INT16" -> number.shortValue();
            case "INT32" -> number.intValue();
            case "INT64" -> number;
            case "BYTES" -> ByteBuffer.wrap(Utils.utf8(chooseElement(STRINGS)));
            default -> new TreeMap<Integer, Object>();
        };
    }

    /** A request has at most one long array, whose elements are equal. */
    private Object[] createArray(Type elementType) {
        if (!longArrayAllowed || random.nextBoolean()) {
            return Stream.generate(() -> createValue(elementType))
                    .limit(random.nextInt(3))
                    .toArray();
        }
        longArrayAllowed = false;
        Object element = createValue(elementType);
        int length =
                Math.min(chooseElement(List.of(1_000, 9_000, 49_000)), MAX_REQUEST_BYTES / elementType.sizeOf(element));
        return Collections.nCopies(length, element).toArray();
    }

    private <T> T chooseElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
