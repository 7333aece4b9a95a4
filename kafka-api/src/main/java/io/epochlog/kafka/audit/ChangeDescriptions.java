package io.epochlog.kafka.audit;

import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.setting.ClusterSettings;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterUserScramCredentialsRequestData;
import org.apache.kafka.common.message.CreateAclsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.DeleteAclsRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Describes each entry of an administrative request, with topic names in place of IDs, and without credentials. */
final class ChangeDescriptions {
    /** The APIs of which every request is audited. */
    static final Set<ApiKeys> API_KEYS = Set.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DELETE_RECORDS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.ELECT_LEADERS,
            ApiKeys.ALTER_PARTITION_REASSIGNMENTS,
            ApiKeys.CREATE_ACLS,
            ApiKeys.DELETE_ACLS,
            ApiKeys.ALTER_USER_SCRAM_CREDENTIALS,
            ApiKeys.ALTER_CLIENT_QUOTAS,
            ApiKeys.DELETE_GROUPS,
            ApiKeys.OFFSET_DELETE,
            ApiKeys.WRITE_TXN_MARKERS);

    private ChangeDescriptions() {}

    static Stream<String> describeEntries(ApiMessage request, MetadataImage image) {
        return switch (request) {
            case CreateTopicsRequestData data ->
                data.topics().stream()
                        .filter(_ -> !data.validateOnly())
                        .map(topic -> "topic=%s partitions=%d settings=%s"
                                .formatted(
                                        topic.name(),
                                        topic.numPartitions(),
                                        topic.configs().stream()
                                                .map(config -> describeSetting(config.name(), config.value()))
                                                .toList()));
            case DeleteTopicsRequestData data ->
                Stream.concat(
                        data.topicNames().stream().map(name -> "topic=" + name),
                        data.topics().stream().map(topic -> nameTopic(image, topic.name(), topic.topicId())));
            case CreatePartitionsRequestData data ->
                data.topics().stream()
                        .filter(_ -> !data.validateOnly())
                        .map(topic -> "topic=" + topic.name() + " partitions=" + topic.count());
            case DeleteRecordsRequestData data ->
                data.topics().stream()
                        .flatMap(topic -> topic.partitions().stream()
                                .map(partition -> "%s partition=%d beforeOffset=%d"
                                        .formatted(
                                                nameTopic(topic.name()),
                                                partition.partitionIndex(),
                                                partition.offset())));
            case AlterConfigsRequestData data ->
                data.resources().stream()
                        .filter(_ -> !data.validateOnly())
                        .map(resource -> nameResource(resource.resourceType(), resource.resourceName())
                                + resource.configs().stream()
                                        .map(config -> describeSetting(config.name(), config.value()))
                                        .toList());
            case IncrementalAlterConfigsRequestData data ->
                data.resources().stream()
                        .filter(_ -> !data.validateOnly())
                        .map(resource -> nameResource(resource.resourceType(), resource.resourceName())
                                + resource.configs().stream()
                                        .map(config -> AlterConfigOp.OpType.forId(config.configOperation()) + " "
                                                + describeSetting(config.name(), config.value()))
                                        .toList());
            case AlterPartitionReassignmentsRequestData data ->
                data.topics().stream()
                        .flatMap(topic -> topic.partitions().stream()
                                .map(partition -> "%s partition=%d replicas=%s"
                                        .formatted(
                                                nameTopic(topic.name()),
                                                partition.partitionIndex(),
                                                partition.replicas())));
            default -> describeAccessOrGroupEntries(request, image);
        };
    }

    private static Stream<String> describeAccessOrGroupEntries(ApiMessage request, MetadataImage image) {
        return switch (request) {
            case CreateAclsRequestData data ->
                data.creations().stream()
                        .map(creation -> describeAcl(
                                        creation.permissionType(),
                                        creation.operation(),
                                        creation.principal(),
                                        creation.host())
                                + describePattern(
                                        creation.resourceType(),
                                        creation.resourcePatternType(),
                                        creation.resourceName()));
            case DeleteAclsRequestData data ->
                data.filters().stream()
                        .map(filter -> describeAcl(
                                        filter.permissionType(),
                                        filter.operation(),
                                        filter.principalFilter(),
                                        filter.hostFilter())
                                + describePattern(
                                        filter.resourceTypeFilter(),
                                        filter.patternTypeFilter(),
                                        filter.resourceNameFilter()));
            case AlterUserScramCredentialsRequestData data ->
                Stream.concat(
                                data.deletions().stream().map(deletion -> "delete user=" + deletion.name()),
                                data.upsertions().stream()
                                        .map(upsertion -> "set the password of user=" + upsertion.name()))
                        .distinct();
            case DeleteGroupsRequestData data -> data.groupsNames().stream().map(name -> "group=" + name);
            case OffsetDeleteRequestData data ->
                data.topics().stream()
                        .map(topic -> "%s topic=%s partitions=%s"
                                .formatted(
                                        nameGroup(data.groupId()),
                                        topic.name(),
                                        topic.partitions().stream()
                                                .map(partition -> partition.partitionIndex())
                                                .toList()));
            case OffsetCommitRequestData data ->
                data.topics().stream()
                        .map(topic -> "%s %s offsets=%s"
                                .formatted(
                                        nameGroup(data.groupId()),
                                        nameTopic(image, topic.name(), topic.topicId()),
                                        topic.partitions().stream()
                                                .map(partition ->
                                                        partition.partitionIndex() + ":" + partition.committedOffset())
                                                .toList()));
            default -> Stream.of(request.toString());
        };
    }

    /** Kafka's brokers accept passwords as settings, so the value of a key that is unknown here stays out of the log. */
    private static String describeSetting(String key, @Nullable String value) {
        return value != null && (ClusterSettings.isKnownKey(key) || key.endsWith(".throttled.rate"))
                ? key + "=" + value
                : key;
    }

    private static String describeAcl(
            byte permission, byte operation, @Nullable String principal, @Nullable String host) {
        return "%s %s to %s from host=%s"
                .formatted(AclPermissionType.fromCode(permission), AclOperation.fromCode(operation), principal, host);
    }

    private static String describePattern(byte resourceType, byte patternType, @Nullable String name) {
        return " on %s %s=%s"
                .formatted(
                        PatternType.fromCode(patternType),
                        ResourceType.fromCode(resourceType).name().toLowerCase(Locale.ROOT),
                        name);
    }

    private static String nameResource(byte type, String name) {
        return ConfigResource.Type.forId(type).name().toLowerCase(Locale.ROOT) + "=" + name + " settings=";
    }

    private static String nameTopic(MetadataImage image, @Nullable String name, Uuid topicId) {
        Topic topic = KafkaIds.findTopic(image, name, topicId);
        return topic == null && !topicId.equals(Uuid.ZERO_UUID)
                ? "topicId=" + topicId
                : nameTopic(topic == null ? String.valueOf(name) : topic.name());
    }

    /** Each of a request's entries repeats the name, so a long one would multiply its size. */
    private static String nameTopic(String name) {
        return "topic=%.249s".formatted(name);
    }

    private static String nameGroup(String groupId) {
        return "group=%.512s".formatted(groupId);
    }
}
