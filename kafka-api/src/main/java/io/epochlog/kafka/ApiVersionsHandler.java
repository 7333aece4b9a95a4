package io.epochlog.kafka;

import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.RequestDecoder;
import io.epochlog.runtime.FeatureVersion;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;

/** ApiVersions: advertises exactly the registered APIs. */
final class ApiVersionsHandler implements RequestDecoder {
    private static final String TRANSACTION_FEATURE = "transaction.version";
    private static final short TRANSACTION_VERSION = 2;

    private final BrokerContext context;
    private final ApiRegistry apis;

    ApiVersionsHandler(BrokerContext context, ApiRegistry apis) {
        this.context = context;
        this.apis = apis;
    }

    @Override
    public Consumer<Exchange> decodeBody(RequestHeaderData header, ByteBuffer body) {
        short version = header.requestApiVersion();
        if (version < 0 || version > ApiKeys.API_VERSIONS.latestVersion(false)) {
            // Every client can parse version 0, and retries with a version from its list.
            return exchange -> exchange.sendResponse(createResponse(Errors.UNSUPPORTED_VERSION), (short) 0);
        }
        ApiVersionsRequestData request = new ApiVersionsRequestData(new ByteBufferAccessor(body), version);
        return exchange -> {
            exchange.getSession().setClientSoftware(request.clientSoftwareName(), request.clientSoftwareVersion());
            exchange.sendResponse(
                    addFeatures(createResponse(isMisrouted(request) ? Errors.REBOOTSTRAP_REQUIRED : Errors.NONE)));
        };
    }

    /** KIP-890: a Java producer uses version 2 of the transaction protocol once a broker lists it as finalized. */
    private ApiVersionsResponseData addFeatures(ApiVersionsResponseData response) {
        int featureVersion = context.getImage().getFeatureVersion();
        response.supportedFeatures()
                .add(new ApiVersionsResponseData.SupportedFeatureKey()
                        .setName(TRANSACTION_FEATURE)
                        .setMaxVersion(TRANSACTION_VERSION));
        if (featureVersion >= FeatureVersion.V4) {
            response.setFinalizedFeaturesEpoch(featureVersion)
                    .finalizedFeatures()
                    .add(new ApiVersionsResponseData.FinalizedFeatureKey()
                            .setName(TRANSACTION_FEATURE)
                            .setMinVersionLevel(TRANSACTION_VERSION)
                            .setMaxVersionLevel(TRANSACTION_VERSION));
        }
        return response;
    }

    /** KIP-1242: the client expected another cluster or broker at this address. */
    private boolean isMisrouted(ApiVersionsRequestData request) {
        return (request.clusterId() != null
                        && !request.clusterId().equals(KafkaIds.formatClusterId(context.getImage())))
                || (request.nodeId() >= 0
                        && request.nodeId() != context.runtime().nodeId());
    }

    private ApiVersionsResponseData createResponse(Errors error) {
        ApiVersionsResponseData response = new ApiVersionsResponseData().setErrorCode(error.code());
        for (ApiKeys apiKey : apis.getAdvertisedKeys()) {
            // librdkafka disables gzip, snappy and lz4 unless Produce is advertised from version 0, which it never
            // sends.
            short minVersion = apiKey == ApiKeys.PRODUCE ? 0 : apiKey.oldestVersion();
            response.apiKeys()
                    .add(new ApiVersion()
                            .setApiKey(apiKey.id)
                            .setMinVersion(minVersion)
                            .setMaxVersion(apiKey.latestVersion(false)));
        }
        return response;
    }
}
