package io.epochlog.server.objectstore;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.RestoreSystemProperties;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/** An open bug: the provider checks only once which profile files exist. Instance metadata is disabled, so nothing is contacted. */
class OpenCredentialsTest {
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    @RestoreSystemProperties
    void readsCredentialsFileThatIsCreatedAfterStart(@TempDir Path directory) throws IOException {
        assumeTrue(System.getenv("AWS_ACCESS_KEY_ID") == null, "AWS_ACCESS_KEY_ID takes precedence over the file");
        Path credentialsFile = directory.resolve("credentials");
        System.setProperty("aws.sharedCredentialsFile", credentialsFile.toString());
        System.setProperty("aws.configFile", directory.resolve("config").toString());
        System.setProperty("aws.profile", "default");
        AwsCredentialsProvider provider =
                S3Credentials.createProvider(new S3Settings("logs", "eu-west-1", null, false, 60_000));

        Files.writeString(credentialsFile, "[default]\naws_access_key_id=test\naws_secret_access_key=test\n");

        assertThatCode(provider::resolveCredentials).doesNotThrowAnyException();
    }
}
