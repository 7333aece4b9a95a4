package io.epochlog.server.objectstore;

import io.epochlog.runtime.objectstore.ObjectStoreException;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.profiles.ProfileFileSupplier;

/** The sources of credentials. The SDK's default chain is not used, because it ends at the instance metadata service. */
final class S3Credentials {
    private S3Credentials() {}

    /** Contacts nothing until the first request. A changed profile file is read again. */
    static AwsCredentialsProvider createProvider(S3Settings settings) {
        List<AwsCredentialsProvider> sources = new ArrayList<>();
        sources.add(EnvironmentVariableCredentialsProvider.create());
        sources.add(ProfileCredentialsProvider.builder()
                .profileFile(ProfileFileSupplier.defaultSupplier())
                .build());
        if (settings.usesInstanceMetadata()) {
            sources.add(ContainerCredentialsProvider.create());
            sources.add(InstanceProfileCredentialsProvider.create());
        }
        AwsCredentialsProvider chain = AwsCredentialsProviderChain.builder()
                .credentialsProviders(sources)
                .build();
        return () -> {
            try {
                return chain.resolveCredentials();
            } catch (SdkException _) {
                // The SDK's message can quote a line of a malformed profile file.
                throw new ObjectStoreException(
                        "found no credentials for object.store.bucket=" + settings.bucket() + " in "
                                + S3Errors.CREDENTIAL_SOURCES + ", with object.store.instance.metadata.enable="
                                + settings.usesInstanceMetadata());
            }
        };
    }
}
