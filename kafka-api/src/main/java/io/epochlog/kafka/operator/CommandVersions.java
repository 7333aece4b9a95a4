package io.epochlog.kafka.operator;

import io.epochlog.runtime.FeatureVersion;
import io.epochlog.runtime.Release;
import io.epochlog.runtime.codec.Since;
import org.jspecify.annotations.Nullable;

/** The oldest commands that interpret each answer correctly. An earlier one would report success for data that it cannot see. */
public final class CommandVersions {
    private CommandVersions() {}

    /** Returns a {@code Failure} instead of {@code response} if a command of {@code commandVersion} cannot decode or would misread it. */
    public static OperatorResponse refuseIfMisread(OperatorResponse response, int commandVersion, int featureVersion) {
        Since since = response.getClass().getAnnotation(Since.class);
        int requiredVersion = Math.max(since == null ? 0 : since.value(), getRequiredVersion(response, featureVersion));
        return commandVersion >= requiredVersion ? response : createFailure(commandVersion, requiredVersion);
    }

    /** Returns null if {@code request} may be executed. An earlier command would report its own feature version as the new one. */
    public static @Nullable OperatorResponse findRefusal(OperatorRequest request, int commandVersion) {
        return request instanceof OperatorRequest.FinalizeUpgrade && commandVersion < FeatureVersion.LATEST
                ? createFailure(commandVersion, FeatureVersion.LATEST)
                : null;
    }

    private static OperatorResponse createFailure(int commandVersion, int requiredVersion) {
        return new OperatorResponse.Failure(
                "this command is from an earlier release, and would misread the cluster's data: it has version="
                        + commandVersion + ", but needs version=" + requiredVersion + "; use bin/epochlog of release "
                        + Release.VERSION);
    }

    private static int getRequiredVersion(OperatorResponse response, int featureVersion) {
        return switch (response) {
            // Each command that inspects the cluster begins with it. Earlier ones know no hidden topics, shards or
            // bucket.
            case OperatorResponse.Cluster _ when featureVersion >= FeatureVersion.V4 -> FeatureVersion.V4;
            // Earlier ones restore aborted records, overlook offline shards, or miss the copies in the bucket.
            case OperatorResponse.QuarantineFiles _, OperatorResponse.QuarantineBytes _ -> FeatureVersion.V5;
            // An earlier one takes a partition that nobody counted for one without deletions. After a refusal it asks.
            case OperatorResponse.Deletions deletions
            when !deletions.partitionCounts().isEmpty() -> FeatureVersion.V5;
            default -> FeatureVersion.V1;
        };
    }
}
