package io.epochlog.kafka.audit;

import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RequestDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;

/** Stands between the access gate and the decoder of an API that changes the cluster, so it sees only what was authorized. */
public record AuditedDecoder(ApiKeys apiKey, RequestDecoder decoder) implements RequestDecoder {
    /** Returns {@code decoder} itself if its API changes nothing that is audited. */
    public static RequestDecoder wrapDecoder(ApiKeys apiKey, RequestDecoder decoder) {
        return ChangeDescriptions.API_KEYS.contains(apiKey) ? new AuditedDecoder(apiKey, decoder) : decoder;
    }

    /** Logs {@code request} now, and its result with the response. */
    public static void auditRequest(Exchange exchange, ApiMessage request) {
        List<String> entries = ChangeDescriptions.describeEntries(
                        request, exchange.getSession().getContext().getImage())
                .toList();
        if (!entries.isEmpty()) {
            ApiKeys requestKey = ApiKeys.forId(request.apiKey());
            AuditLog.logRequest(exchange, requestKey.name, entries);
            exchange.addResponseEditor(
                    response -> AuditLog.logResult(exchange, requestKey.name, describeResult(response)));
        }
    }

    @Override
    public Consumer<Exchange> decodeBody(RequestHeaderData header, ByteBuffer body) {
        ApiMessage request = apiKey.messageType.newRequest();
        request.read(new ByteBufferAccessor(body.duplicate()), header.requestApiVersion());
        Consumer<Exchange> handler = decoder.decodeBody(header, body);
        return exchange -> {
            auditRequest(exchange, request);
            handler.accept(exchange);
        };
    }

    /** The generated messages have no common accessor for their error codes, but all print them alike. No response has a secret. */
    private static String describeResult(ApiMessage response) {
        // A CreateTopics response repeats every setting for each topic, 5 KB of text.
        String text = response instanceof CreateTopicsResponseData creation
                ? creation.topics().stream()
                        .map(topic -> "name=%s errorCode=%d errorMessage=%s"
                                .formatted(topic.name(), topic.errorCode(), topic.errorMessage()))
                        .toList()
                        .toString()
                : response.toString();
        List<String> errorNames = Pattern.compile("[eE]rrorCode=(-?[1-9]\\d{0,3})")
                .matcher(text)
                .results()
                .map(match -> Errors.forCode(Short.parseShort(match.group(1))).name())
                .distinct()
                .toList();
        return errorNames.isEmpty() ? "success" : errorNames + " in " + text;
    }
}
