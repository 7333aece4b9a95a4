package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.ClusterSettings;
import io.epochlog.metadata.setting.InertSetting;
import io.epochlog.metadata.setting.SettingType;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.metadata.setting.TopicSetting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsSynonym;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/** DescribeConfigs, for topics and for this broker. Confined to the state thread. */
public final class DescribeConfigsHandler {
    private final BrokerContext context;

    public DescribeConfigsHandler(BrokerContext context) {
        this.context = context;
    }

    static List<DescribeConfigsResourceResult> describeTopicConfig(TopicConfig config) {
        List<DescribeConfigsResourceResult> entries = new ArrayList<>();
        for (TopicSetting setting : TopicSetting.values()) {
            boolean overridden = config.overrides().containsKey(setting.getKey());
            entries.add(createEntry(
                            setting.getKey(),
                            config.getValue(setting),
                            overridden
                                    ? ConfigSource.TOPIC_CONFIG
                                    : getDefaultSource(config.getDefaults(), setting.getClusterKey()))
                    .setConfigType(convertKind(setting.getKind())));
        }
        for (InertSetting setting : InertSetting.values()) {
            String value = config.overrides().get(setting.getKey());
            if (value != null) {
                entries.add(createEntry(setting.getKey(), value, ConfigSource.TOPIC_CONFIG)
                        .setConfigType(convertKind(setting.getKind())));
            }
        }
        return entries;
    }

    public void handleRequest(Exchange exchange, DescribeConfigsRequestData request) {
        context.refresher().refreshImage(imageCurrent -> {
            DescribeConfigsResponseData response = new DescribeConfigsResponseData();
            for (DescribeConfigsResource resource : mergeResources(request.resources())) {
                DescribeConfigsResult result = new DescribeConfigsResult()
                        .setResourceType(resource.resourceType())
                        .setResourceName(resource.resourceName())
                        .setErrorMessage(null);
                response.results().add(result);
                ApiError error = addEntries(resource, imageCurrent, result.configs());
                if (error != null) {
                    result.setErrorCode(error.getCode()).setErrorMessage(error.message());
                }
                if (!resource.configurationKeys().isEmpty()) {
                    result.configs()
                            .removeIf(entry -> !resource.configurationKeys().contains(entry.name()));
                }
                if (request.includeSynonyms()) {
                    result.configs().forEach(this::addSynonyms);
                }
            }
            exchange.sendResponse(response);
        });
    }

    /** Returns each resource once, with all keys that the request names for it. No keys stand for all. */
    private static List<DescribeConfigsResource> mergeResources(List<DescribeConfigsResource> resources) {
        Map<DescribeConfigsResource, DescribeConfigsResource> firstResources =
                new TreeMap<>(Comparator.comparing(DescribeConfigsResource::resourceName)
                        .thenComparingInt(DescribeConfigsResource::resourceType));
        List<DescribeConfigsResource> mergedResources = new ArrayList<>();
        for (DescribeConfigsResource resource : resources) {
            resource.setConfigurationKeys(Objects.requireNonNullElse(resource.configurationKeys(), List.of()));
            DescribeConfigsResource first = firstResources.putIfAbsent(resource, resource);
            if (first == null) {
                mergedResources.add(resource);
            } else if (first.configurationKeys().isEmpty()
                    || resource.configurationKeys().isEmpty()) {
                first.setConfigurationKeys(List.of());
            } else {
                first.configurationKeys().addAll(resource.configurationKeys());
            }
        }
        return mergedResources;
    }

    /** Lists the value in effect, and then the defaults that it overrides. */
    private void addSynonyms(DescribeConfigsResourceResult entry) {
        TopicSetting setting = findSetting(entry.name());
        if (setting == null || entry.configSource() == ConfigSource.TOPIC_CONFIG.id()) {
            entry.synonyms().add(createSynonym(entry.name(), entry.value(), entry.configSource()));
        }
        if (setting != null) {
            String key = setting.getClusterKey();
            String clusterValue =
                    context.getImage().getClusterSettings().overrides().get(key);
            if (clusterValue != null) {
                entry.synonyms().add(createSynonym(key, clusterValue, ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG.id()));
            }
            entry.synonyms()
                    .add(createSynonym(
                            key, ClusterSettings.DEFAULTS.getValue(setting), ConfigSource.DEFAULT_CONFIG.id()));
        }
    }

    private static DescribeConfigsSynonym createSynonym(String key, String value, byte source) {
        return new DescribeConfigsSynonym().setName(key).setValue(value).setSource(source);
    }

    /** {@code key} is the name of a topic setting or of its cluster-wide default. */
    private static @Nullable TopicSetting findSetting(String key) {
        return Arrays.stream(TopicSetting.values())
                .filter(setting ->
                        setting.getKey().equals(key) || setting.getClusterKey().equals(key))
                .findFirst()
                .orElse(null);
    }

    private @Nullable ApiError addEntries(
            DescribeConfigsResource resource, boolean imageCurrent, List<DescribeConfigsResourceResult> entries) {
        String name = resource.resourceName();
        if (resource.resourceType() == ConfigResource.Type.TOPIC.id()) {
            Topic topic = context.getImage().findTopic(name);
            if (topic == null) {
                return org.apache.kafka.common.internals.Topic.isValid(name)
                        ? ApiError.reportUnknownTopic(name, imageCurrent)
                        : new ApiError(Errors.INVALID_TOPIC_EXCEPTION, "topic name '" + name + "' is invalid");
            }
            entries.addAll(describeTopicConfig(topic.config()));
            return null;
        }
        if (resource.resourceType() == ConfigResource.Type.GROUP.id()) {
            // Groups have no settings.
            return null;
        }
        if (resource.resourceType() != ConfigResource.Type.BROKER.id()) {
            return new ApiError(
                    Errors.INVALID_REQUEST,
                    "resourceType=" + ConfigResource.Type.forId(resource.resourceType())
                            + " has no settings: log.level and group.* are settings of a broker");
        }
        if (!name.isEmpty()) {
            if (!name.equals(Integer.toString(context.runtime().nodeId()))) {
                return new ApiError(
                        Errors.INVALID_REQUEST,
                        "broker=" + context.runtime().nodeId() + " cannot describe broker=" + name);
            }
            context.settings()
                    .brokerConfig()
                    .forEach((key, value) -> entries.add(createEntry(key, value, ConfigSource.STATIC_BROKER_CONFIG)
                            .setReadOnly(true)));
        }
        // The empty name selects the cluster-wide settings.
        ClusterSettings defaults = context.getImage().getClusterSettings();
        (name.isEmpty() ? defaults.overrides() : defaults.listValues())
                .forEach((key, value) -> entries.add(createEntry(key, value, getDefaultSource(defaults, key))));
        long throttle = context.getImage().getReassignmentThrottle();
        AlterConfigsHandler.THROTTLE_KEYS.forEach(key -> entries.add(createEntry(
                key,
                Long.toString(throttle),
                throttle == MetadataImage.DEFAULT_REASSIGNMENT_THROTTLE
                        ? ConfigSource.DEFAULT_CONFIG
                        : ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG)));
        return null;
    }

    private static DescribeConfigsResourceResult createEntry(String key, String value, ConfigSource source) {
        return new DescribeConfigsResourceResult()
                .setName(key)
                .setValue(value)
                .setConfigSource(source.id())
                .setDocumentation(null);
    }

    private static byte convertKind(SettingType.Kind kind) {
        return DescribeConfigsResponse.ConfigType.valueOf(kind.name()).id();
    }

    private static ConfigSource getDefaultSource(ClusterSettings defaults, String key) {
        return defaults.overrides().containsKey(key)
                ? ConfigSource.DYNAMIC_DEFAULT_BROKER_CONFIG
                : ConfigSource.DEFAULT_CONFIG;
    }
}
