package io.epochlog.server.objectstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/** The probe against a mock of S3 on the loopback interface, which has one defect at a time. */
class BucketProbeTest {
    private static final Pattern START_AFTER = Pattern.compile("start-after=([^&]*)");

    private final NavigableMap<String, String> objects = new ConcurrentSkipListMap<>();

    enum Defect {
        NONE,
        VERSIONING,
        REFUSES_START_AFTER,
        IGNORES_START_AFTER,
        UNORDERED_LISTING,
        IGNORES_RANGE,
        DENIES_PUT,
        DENIES_DELETE,
        IGNORES_DELETE
    }

    private record Response(int status, String body) {}

    @Test
    void acceptsCompatibleBucket() throws IOException {
        assertThat(probeBucket(Defect.NONE)).isEmpty();
        assertThat(objects).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "VERSIONING, versioning",
        "IGNORES_START_AFTER, StartAfter",
        "UNORDERED_LISTING, ascending order",
        "IGNORES_RANGE, Range",
        "IGNORES_DELETE, stays visible"
    })
    void namesIncompatibility(Defect defect, String expectedText) throws IOException {
        assertThat(probeBucket(defect)).get().asString().contains(expectedText);
    }

    @ParameterizedTest
    @CsvSource({"REFUSES_START_AFTER, LIST of", "DENIES_PUT, PUT of", "DENIES_DELETE, DELETE of"})
    void namesRefusedRequest(Defect defect, String expectedText) {
        assertThatThrownBy(() -> probeBucket(defect)).hasMessageContaining(expectedText);
    }

    private Optional<String> probeBucket(Defect defect) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                Response response = handleRequest(exchange, defect);
                byte[] body = response.body().getBytes(UTF_8);
                exchange.getResponseHeaders().set("Content-Length", String.valueOf(body.length));
                boolean hasBody =
                        body.length > 0 && !exchange.getRequestMethod().equals("HEAD");
                exchange.sendResponseHeaders(response.status(), hasBody ? body.length : -1);
                if (hasBody) {
                    exchange.getResponseBody().write(body);
                }
            }
        });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (S3ObjectStore store = new S3ObjectStore(
                new S3Settings("logs", "eu-west-1", endpoint, false, 60_000),
                StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "test")))) {
            return store.findIncompatibility().join();
        } finally {
            server.stop(0);
        }
    }

    private Response handleRequest(HttpExchange exchange, Defect defect) throws IOException {
        String key = exchange.getRequestURI().getPath().replaceFirst("^/logs/?", "");
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        return switch (exchange.getRequestMethod()) {
            case "PUT" -> putObject(key, body, defect);
            case "POST" -> deleteObjects(defect);
            case "HEAD" -> new Response(objects.containsKey(key) ? 200 : 404, objects.getOrDefault(key, ""));
            default ->
                key.isEmpty()
                        ? listKeys(exchange.getRequestURI().getQuery(), defect)
                        : readRange(key, exchange.getRequestHeaders().getFirst("Range"), defect);
        };
    }

    private Response putObject(String key, String content, Defect defect) {
        if (defect == Defect.DENIES_PUT) {
            return createError(403, "AccessDenied");
        }
        objects.put(key, content);
        return new Response(200, "");
    }

    private Response readRange(String key, String range, Defect defect) {
        String content = Objects.requireNonNull(objects.get(key));
        String[] bounds = range.split("[=-]", -1);
        return defect == Defect.IGNORES_RANGE
                ? new Response(200, content)
                : new Response(206, content.substring(Integer.parseInt(bounds[1]), Integer.parseInt(bounds[2]) + 1));
    }

    private Response listKeys(String query, Defect defect) {
        Matcher startAfter = START_AFTER.matcher(query);
        boolean hasStart = startAfter.find() && defect != Defect.IGNORES_START_AFTER;
        if (hasStart && defect == Defect.REFUSES_START_AFTER) {
            return createError(400, "InvalidRequest");
        }
        NavigableMap<String, String> listed = hasStart ? objects.tailMap(startAfter.group(1), false) : objects;
        return new Response(
                200,
                (defect == Defect.UNORDERED_LISTING ? listed.descendingKeySet() : listed.keySet())
                        .stream()
                                .map(key -> "<Contents><Key>" + key + "</Key></Contents>")
                                .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>")));
    }

    private Response deleteObjects(Defect defect) {
        if (defect == Defect.DENIES_DELETE) {
            return createError(403, "AccessDenied");
        }
        String marker = defect == Defect.VERSIONING ? "<DeleteMarker>true</DeleteMarker>" : "";
        String result = objects.keySet().stream()
                .map(key -> "<Deleted><Key>" + key + "</Key>" + marker + "</Deleted>")
                .collect(Collectors.joining("", "<DeleteResult>", "</DeleteResult>"));
        if (defect != Defect.IGNORES_DELETE) {
            objects.clear();
        }
        return new Response(200, result);
    }

    private static Response createError(int status, String errorCode) {
        return new Response(status, "<Error><Code>" + errorCode + "</Code></Error>");
    }
}
