package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.ChangeForwarder;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import io.epochlog.metadata.setting.ClusterSettings;
import io.epochlog.metadata.setting.InertSetting;
import io.epochlog.metadata.setting.SettingType;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.metadata.setting.TopicSetting;
import io.epochlog.runtime.FeatureVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * AlterConfigs and IncrementalAlterConfigs, for topic settings, their defaults and the reassignment throttle. Kafka's tools set a rate on
 * each broker and list the throttled replicas on each topic. Here any broker's rate sets the one cluster-wide throttle,
 * and the lists are only stored, because the throttle applies to every reassignment. Confined to the state thread.
 */
public final class AlterConfigsHandler {
    static final List<String> THROTTLE_KEYS =
            List.of("leader.replication.throttled.rate", "follower.replication.throttled.rate");

    private static final String DIRECTORY_THROTTLE_KEY = "replica.alter.log.dirs.io.max.bytes.per.second";

    private final BrokerContext context;

    public AlterConfigsHandler(BrokerContext context) {
        this.context = context;
    }

    /** Replaces all of a resource's settings. */
    public void handleAlterConfigs(Exchange exchange, AlterConfigsRequestData request) {
        alterConfigs(
                exchange,
                LegacyAlterConfigs.convertRequest(request),
                response -> exchange.sendResponse(LegacyAlterConfigs.convertResponse(response)));
    }

    public void handleIncrementalAlterConfigs(Exchange exchange, IncrementalAlterConfigsRequestData request) {
        alterConfigs(exchange, request, exchange::sendResponse);
    }

    private void alterConfigs(
            Exchange exchange,
            IncrementalAlterConfigsRequestData request,
            Consumer<IncrementalAlterConfigsResponseData> callback) {
        context.refreshImageIfAwaited(exchange, imageCurrent -> {
            IncrementalAlterConfigsResponseData response = new IncrementalAlterConfigsResponseData();
            CompletionBarrier barrier = new CompletionBarrier(() -> callback.accept(response));
            ChangeForwarder forwarder = new ChangeForwarder(exchange, 0);
            Set<Long> requestRates = new HashSet<>();
            var entries = new DuplicateEntries<>(
                    request.resources(), resource -> List.of(resource.resourceType(), resource.resourceName()));
            for (IncrementalAlterConfigsRequestData.AlterConfigsResource resource : entries.getDistinctEntries()) {
                var result = new IncrementalAlterConfigsResponseData.AlterConfigsResourceResponse()
                        .setResourceType(resource.resourceType())
                        .setResourceName(resource.resourceName())
                        .setErrorMessage(null);
                response.responses().add(result);
                Change change = new Change(
                        request.validateOnly(),
                        forwarder,
                        barrier,
                        requestRates,
                        error -> result.setErrorCode(error.getCode()).setErrorMessage(error.message()));
                if (entries.isDuplicate(resource)) {
                    change.onError.accept(DuplicateEntries.ERROR);
                    continue;
                }
                resource.configs()
                        .forEach(
                                config -> change.addOperation(config.configOperation(), config.name(), config.value()));
                change.applyTo(resource.resourceType(), resource.resourceName(), imageCurrent);
            }
            barrier.completePart();
        });
    }

    static String describeRepeatedSetting(String key) {
        return "setting=" + key + " has more than one value";
    }

    /** The operations on one resource, which take effect together or not at all. */
    private final class Change {
        private final Map<String, String> settings = new TreeMap<>();
        private final List<String> resetKeys = new ArrayList<>();
        private final Map<String, Consumer<Set<String>>> listEdits = new TreeMap<>();
        private final Set<String> keys = new TreeSet<>();
        private final boolean validateOnly;
        private final ChangeForwarder forwarder;
        private final CompletionBarrier barrier;
        private final Consumer<ApiError> onError;
        private @Nullable ApiError problem;

        /** The throttle that the request's earlier resources have set, if any. */
        private final Set<Long> requestRates;

        Change(
                boolean validateOnly,
                ChangeForwarder forwarder,
                CompletionBarrier barrier,
                Set<Long> requestRates,
                Consumer<ApiError> onError) {
            this.requestRates = requestRates;
            this.validateOnly = validateOnly;
            this.forwarder = forwarder;
            this.barrier = barrier;
            this.onError = onError;
        }

        void addOperation(byte operation, String key, @Nullable String value) {
            if (!keys.add(key)) {
                problem = new ApiError(Errors.INVALID_REQUEST, describeRepeatedSetting(key));
            } else if (operation == OpType.DELETE.id()) {
                resetKeys.add(key);
            } else if (value == null) {
                problem = new ApiError(Errors.INVALID_REQUEST, "setting=" + key + " has no value");
            } else if (operation == OpType.SET.id()) {
                settings.put(key, value);
            } else if (isListKey(key) && (operation == OpType.APPEND.id() || operation == OpType.SUBTRACT.id())) {
                List<String> elements =
                        Arrays.stream(value.split(",")).map(String::strip).toList();
                listEdits.put(
                        key,
                        operation == OpType.APPEND.id()
                                ? list -> list.addAll(elements)
                                : list -> elements.forEach(list::remove));
            } else {
                problem = new ApiError(
                        Errors.INVALID_CONFIG,
                        "operation=" + operation + " is invalid for setting=" + key + "; use SET or DELETE");
            }
        }

        private static boolean isListKey(String key) {
            InertSetting inert = InertSetting.findByKey(key);
            return inert == null
                    ? key.endsWith(TopicSetting.CLEANUP_POLICY.getKey())
                    : inert.getKind() == SettingType.Kind.LIST;
        }

        private void applyListEdits(TopicConfig config) {
            listEdits.forEach((key, edit) -> {
                String value = InertSetting.findByKey(key) == null
                        ? config.getValue(TopicSetting.CLEANUP_POLICY)
                        : config.overrides().getOrDefault(key.strip(), "");
                Set<String> elements = new LinkedHashSet<>(
                        Arrays.stream(value.split(",")).map(String::strip).toList());
                edit.accept(elements);
                elements.remove("");
                settings.put(key, String.join(",", elements));
            });
        }

        void applyTo(byte resourceType, String name, boolean imageCurrent) {
            if (problem != null) {
                onError.accept(problem);
            } else if (resourceType == ConfigResource.Type.TOPIC.id()) {
                applyToTopic(name, imageCurrent);
            } else if (resourceType == ConfigResource.Type.BROKER.id()) {
                applyToBrokers(name);
            } else {
                onError.accept(new ApiError(
                        Errors.INVALID_REQUEST,
                        "resourceType=" + ConfigResource.Type.forId(resourceType)
                                + " cannot be altered: log.level and group.* are in each node's configuration file"));
            }
        }

        private void applyToTopic(String name, boolean imageCurrent) {
            Topic topic = context.getImage().findTopic(name);
            if (topic == null) {
                onError.accept(ApiError.reportUnknownTopic(name, imageCurrent));
                return;
            }
            applyListEdits(topic.config());
            forwarder.forwardChange(
                    new ControllerRequest.AlterTopicSettings(topic.id(), settings, resetKeys, validateOnly),
                    barrier,
                    onError);
        }

        /** The empty {@code name} selects all brokers, which a default for topics needs. */
        private void applyToBrokers(String name) {
            ApiError rateError = findRateError();
            ApiError error = rateError == null && name.isEmpty() ? findResetError() : rateError;
            if (error != null) {
                onError.accept(error);
                return;
            }
            applyListEdits(TopicConfig.DEFAULTS.withDefaults(context.getImage().getClusterSettings()));
            Map<String, String> defaults = new TreeMap<>(settings);
            defaults.keySet().removeAll(THROTTLE_KEYS);
            List<String> resetDefaults =
                    resetKeys.stream().filter(ClusterSettings::isKnownKey).toList();
            boolean enabled = context.getImage().getFeatureVersion() >= FeatureVersion.V4;
            if (!name.isEmpty() || (defaults.isEmpty() && (resetDefaults.isEmpty() || !enabled))) {
                applyThrottle();
            } else if (!enabled) {
                onError.accept(new ApiError(
                        Errors.INVALID_CONFIG,
                        "a cluster-wide default needs featureVersion=4; run `epochlog cluster finalize-upgrade`"));
            } else {
                settings.keySet().retainAll(THROTTLE_KEYS);
                barrier.addPart();
                forwarder.sendChange(
                        new ControllerRequest.AlterClusterSettings(defaults, resetDefaults, validateOnly), reply -> {
                            if (reply instanceof ControllerReply.Failure failure) {
                                onError.accept(ApiError.convertFailure(failure));
                            } else {
                                applyThrottle();
                            }
                            barrier.completePart();
                        });
            }
        }

        /** A misspelled key would leave its default in force. Kafka's tools also reset rates that this broker lacks. */
        private @Nullable ApiError findResetError() {
            try {
                var _ = ClusterSettings.DEFAULTS.mergeSettings(
                        Map.of(),
                        resetKeys.stream()
                                .filter(key -> !THROTTLE_KEYS.contains(key) && !key.equals(DIRECTORY_THROTTLE_KEY))
                                .toList());
                return null;
            } catch (IllegalArgumentException e) {
                return new ApiError(Errors.INVALID_CONFIG, String.valueOf(e.getMessage()));
            }
        }

        /** Only one of two different rates could read back. */
        private @Nullable ApiError findRateError() {
            for (String key : THROTTLE_KEYS) {
                String text = settings.get(key);
                if (text == null) {
                    continue;
                }
                long bytesPerSecond = parseRate(text);
                if (bytesPerSecond < 1) {
                    return new ApiError(
                            Errors.INVALID_CONFIG, key + "=" + text + " is not a positive number of bytes per second");
                }
                if (!requestRates.isEmpty() && !requestRates.contains(bytesPerSecond)) {
                    return new ApiError(
                            Errors.INVALID_CONFIG,
                            key + "=" + bytesPerSecond + " differs from the request's earlier rate " + requestRates
                                    + "; all brokers share one throttle");
                }
                requestRates.add(bytesPerSecond);
            }
            return null;
        }

        /** Deleting another key succeeds without a change, since no other key can be set. */
        private void applyThrottle() {
            long bytesPerSecond = MetadataImage.DEFAULT_REASSIGNMENT_THROTTLE;
            for (Map.Entry<String, String> setting : settings.entrySet()) {
                if (!THROTTLE_KEYS.contains(setting.getKey())) {
                    onError.accept(
                            new ApiError(
                                    Errors.INVALID_CONFIG,
                                    "setting=" + setting.getKey()
                                            + " cannot be changed while a broker runs; edit its configuration file and restart it, or set a default for all brokers"));
                    return;
                }
                bytesPerSecond = parseRate(setting.getValue());
            }
            if (!validateOnly && (!settings.isEmpty() || resetKeys.stream().anyMatch(THROTTLE_KEYS::contains))) {
                forwarder.forwardChange(
                        new ControllerRequest.SetReassignmentThrottle(bytesPerSecond), barrier, onError);
            }
        }

        /** Returns 0 if {@code text} is not an integer. */
        private static long parseRate(String text) {
            try {
                return Long.parseLong(text.strip());
            } catch (NumberFormatException e) {
                return 0;
            }
        }
    }
}
