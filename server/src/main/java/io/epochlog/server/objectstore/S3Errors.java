package io.epochlog.server.objectstore;

import io.epochlog.runtime.objectstore.ObjectStoreException;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;

/** Turns a failure of the S3 client into a message that names the setting at fault. A service's own text can quote the request's signature, and is omitted. */
final class S3Errors {
    static final String CREDENTIAL_SOURCES =
            "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, the AWS profile files, or AWS_ROLE_ARN and AWS_WEB_IDENTITY_TOKEN_FILE";

    private S3Errors() {}

    static ObjectStoreException convertFailure(S3Settings settings, String request, Throwable failure) {
        return new ObjectStoreException(request + " failed: " + describeCause(settings, failure));
    }

    private static String describeCause(S3Settings settings, Throwable failure) {
        if (failure instanceof AwsServiceException refusal) {
            return describeRefusal(settings, refusal);
        }
        if (failure instanceof TimeoutException || failure instanceof ApiCallTimeoutException) {
            return settings.describeEndpoint() + " did not answer within object.store.timeout.ms="
                    + settings.timeoutMs();
        }
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof IOException) {
                return "cannot reach " + settings.describeEndpoint() + ": " + cause;
            }
            if (cause instanceof ObjectStoreException) {
                return String.valueOf(cause.getMessage());
            }
        }
        return "no valid S3 response from " + settings.describeEndpoint() + ": "
                + failure.getClass().getSimpleName();
    }

    private static String describeRefusal(S3Settings settings, AwsServiceException refusal) {
        String errorCode = Objects.requireNonNullElse(refusal.awsErrorDetails().errorCode(), "none");
        String answer =
                settings.describeEndpoint() + " answered status=" + refusal.statusCode() + " errorCode=" + errorCode;
        return switch (errorCode) {
            case "NoSuchBucket" -> "object.store.bucket=" + settings.bucket() + " does not exist: " + answer;
            case "AuthorizationHeaderMalformed", "PermanentRedirect", "IllegalLocationConstraintException" ->
                "object.store.region=" + settings.region() + " is not the region of the bucket: " + answer;
            default ->
                refusal.statusCode() == 403 || errorCode.endsWith("Token")
                        ? "the credentials (" + CREDENTIAL_SOURCES
                                + ") are wrong, or lack access to object.store.bucket=" + settings.bucket() + ": "
                                + answer
                        : answer;
        };
    }
}
