package io.epochlog.kafka.security;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.KafkaIds;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * Applies an access rule to one request. A rule denies the whole request, or removes the denied entries from it and adds
 * their errors to the response, so a handler never sees what is denied. Filled on a network thread, then read on the
 * state thread.
 *
 * @param <R> the type of the response
 */
final class AccessCheck<R> {
    /** Further denials of one request share a message, which would be many times larger than their entries. */
    private static final int MAX_DESCRIBED_DENIALS = 16;

    private final MetadataImage image;
    private Permissions permissions;
    private final short version;
    private final List<Consumer<R>> responseEdits = new ArrayList<>();
    private @Nullable ApiError requestError;
    private @Nullable String firstDenial;
    private boolean requestChanged;
    private int denialCount;

    /** Adds the error of a removed entry to the response. */
    interface ErrorReporter<R, E> {
        void addError(R response, E entry, ApiError error);
    }

    AccessCheck(MetadataImage image, Permissions permissions, short version) {
        this.image = image;
        this.permissions = permissions;
        this.version = version;
    }

    /** Returns a new check for the same client and version. */
    AccessCheck<R> createRecheck(MetadataImage laterImage) {
        return new AccessCheck<>(laterImage, permissions.withImage(laterImage.getSecurity()), version);
    }

    /** Makes the response edits filter by the ACLs of {@code laterImage}. */
    void updatePermissions(MetadataImage laterImage) {
        permissions = permissions.withImage(laterImage.getSecurity());
    }

    MetadataImage getImage() {
        return image;
    }

    Permissions getPermissions() {
        return permissions;
    }

    short getVersion() {
        return version;
    }

    @Nullable
    ApiError findClusterError(AclOperation operation) {
        return findError(
                operation, ResourceType.CLUSTER, Permissions.CLUSTER_NAME, Errors.CLUSTER_AUTHORIZATION_FAILED);
    }

    @Nullable
    ApiError findTransactionError(AclOperation operation, String transactionalId) {
        return findError(
                operation,
                ResourceType.TRANSACTIONAL_ID,
                transactionalId,
                Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    }

    @Nullable
    ApiError findGroupError(AclOperation operation, String groupId) {
        return findError(operation, ResourceType.GROUP, groupId, Errors.GROUP_AUTHORIZATION_FAILED);
    }

    @Nullable
    ApiError findTopicError(AclOperation operation, String name) {
        return findError(operation, ResourceType.TOPIC, name, Errors.TOPIC_AUTHORIZATION_FAILED);
    }

    /** An unknown ID is refused, because the handler could resolve it in a later image. The error omits the ID's name. */
    @Nullable
    ApiError findTopicError(AclOperation operation, @Nullable String name, Uuid topicId) {
        if (topicId.equals(Uuid.ZERO_UUID)) {
            return findTopicError(operation, Objects.requireNonNullElse(name, ""));
        }
        Topic topic = image.findVisibleTopic(KafkaIds.toUuid(topicId));
        if (topic == null) {
            return new ApiError(Errors.UNKNOWN_TOPIC_ID, "topicId=" + topicId + " is unknown");
        }
        ApiError error = findTopicError(operation, topic.name());
        return error == null ? null : new ApiError(error.error(), describeDenial(operation, "topicId=" + topicId));
    }

    @Nullable
    ApiError findConfigError(AclOperation operation, byte resourceType, String name) {
        return switch (ConfigResource.Type.forId(resourceType)) {
            case TOPIC -> findTopicError(operation, name);
            case GROUP -> findGroupError(operation, name);
            default -> findClusterError(operation);
        };
    }

    /** Denies the whole request unless {@code error} is null. */
    void denyRequest(@Nullable ApiError error) {
        if (requestError == null) {
            requestError = error;
        }
    }

    <E> void removeDenied(
            Collection<E> entries, Function<E, @Nullable ApiError> errorFinder, ErrorReporter<R, E> reporter) {
        entries.removeIf(entry -> {
            ApiError error = errorFinder.apply(entry);
            if (error != null) {
                requestChanged = true;
                responseEdits.add(response -> reporter.addError(response, entry, error));
            }
            return error != null;
        });
    }

    /** Edits run in the order added. */
    void addResponseEdit(Consumer<R> edit) {
        responseEdits.add(edit);
    }

    List<Consumer<R>> getResponseEdits() {
        return responseEdits;
    }

    @Nullable
    ApiError findRequestError() {
        return requestError;
    }

    /** Returns the first denial, for the log, if anything was refused. */
    @Nullable
    String findDenial() {
        return requestError != null || requestChanged ? firstDenial : null;
    }

    boolean isRequestChanged() {
        return requestChanged;
    }

    /** Appends {@code element} to {@code list}, or to a copy if that is immutable. */
    static <E> List<E> appendElement(List<E> list, E element) {
        List<E> result = list instanceof ArrayList<E> mutable ? mutable : new ArrayList<>(list);
        result.add(element);
        return result;
    }

    private @Nullable ApiError findError(AclOperation operation, ResourceType type, String name, Errors error) {
        if (permissions.isAllowed(operation, type, name)) {
            return null;
        }
        if (++denialCount > MAX_DESCRIBED_DENIALS) {
            return new ApiError(error, error.message());
        }
        String denial = describeDenial(operation, type + " " + name);
        if (firstDenial == null) {
            firstDenial = denial;
        }
        return new ApiError(error, denial);
    }

    private String describeDenial(AclOperation operation, String resource) {
        return "principal=" + permissions.principal() + " is denied " + operation + " on " + resource;
    }
}
