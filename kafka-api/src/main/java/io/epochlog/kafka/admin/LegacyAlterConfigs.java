package io.epochlog.kafka.admin;

import io.epochlog.metadata.setting.ClusterSettings;
import io.epochlog.metadata.setting.InertSetting;
import io.epochlog.metadata.setting.TopicSetting;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterConfigsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterConfigsResource;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData.AlterableConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;

/** Expresses AlterConfigs as an IncrementalAlterConfigs that sets the given keys and deletes all others. */
final class LegacyAlterConfigs {
    private LegacyAlterConfigs() {}

    static IncrementalAlterConfigsRequestData convertRequest(AlterConfigsRequestData request) {
        var converted = new IncrementalAlterConfigsRequestData().setValidateOnly(request.validateOnly());
        var entries = new DuplicateEntries<>(
                request.resources(), source -> List.of(source.resourceType(), source.resourceName()));
        for (AlterConfigsRequestData.AlterConfigsResource source : entries.getDistinctEntries()) {
            var resource = new AlterConfigsResource()
                    .setResourceType(source.resourceType())
                    .setResourceName(source.resourceName());
            listKeys(source.resourceType()).stream()
                    .filter(key -> source.configs().find(key) == null)
                    .forEach(key -> resource.configs().add(createOperation(OpType.DELETE, key)));
            source.configs()
                    .forEach(config -> resource.configs()
                            .add(createOperation(OpType.SET, config.name()).setValue(config.value())));
            converted.resources().add(resource);
            // One repetition gets the resource refused, and each expansion takes dozens of operations.
            if (entries.isDuplicate(source)) {
                converted.resources().add(resource.duplicate());
            }
        }
        return converted;
    }

    static AlterConfigsResponseData convertResponse(IncrementalAlterConfigsResponseData response) {
        return new AlterConfigsResponseData()
                .setResponses(response.responses().stream()
                        .map(result -> new AlterConfigsResponseData.AlterConfigsResourceResponse()
                                .setResourceType(result.resourceType())
                                .setResourceName(result.resourceName())
                                .setErrorCode(result.errorCode())
                                .setErrorMessage(result.errorMessage()))
                        .toList());
    }

    private static List<String> listKeys(byte resourceType) {
        return resourceType == ConfigResource.Type.TOPIC.id()
                ? Stream.concat(
                                Arrays.stream(TopicSetting.values()).map(TopicSetting::getKey),
                                Arrays.stream(InertSetting.values()).map(InertSetting::getKey))
                        .toList()
                : Stream.concat(
                                AlterConfigsHandler.THROTTLE_KEYS.stream(),
                                ClusterSettings.DEFAULTS.listValues().keySet().stream())
                        .toList();
    }

    private static AlterableConfig createOperation(OpType type, String key) {
        return new AlterableConfig().setConfigOperation(type.id()).setName(key);
    }
}
