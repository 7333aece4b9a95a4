package io.epochlog.kafka;

import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.security.Acl;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;

/** A decoded request for a coordinator, with the header in the form that Kafka's group state machine takes. */
record CoordinatorRequest(RequestHeader header, ApiMessage body) {
    static CoordinatorRequest decodeFrom(RequestHeaderData headerData, ByteBuffer bytes) {
        ApiKeys apiKey = ApiKeys.forId(headerData.requestApiKey());
        short version = headerData.requestApiVersion();
        ApiMessage body = apiKey.messageType.newRequest();
        body.read(new ByteBufferAccessor(bytes), version);
        return new CoordinatorRequest(
                new RequestHeader(
                        apiKey,
                        version,
                        Objects.requireNonNullElse(headerData.clientId(), ""),
                        headerData.correlationId()),
                body);
    }

    RequestContext createContext(Exchange exchange) {
        String principal = exchange.getSession().getAuthentication().findAuthenticatedPrincipal();
        return new RequestContext(
                header,
                "",
                exchange.getSession().getClientAddress(),
                principal == null
                        ? KafkaPrincipal.ANONYMOUS
                        : new KafkaPrincipal(KafkaPrincipal.USER_TYPE, principal.substring(Acl.USER_PREFIX.length())),
                new ListenerName(exchange.getSession().getListener().name()),
                SecurityProtocol.PLAINTEXT,
                ClientInformation.EMPTY,
                false);
    }
}
