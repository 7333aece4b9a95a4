package io.epochlog.server.objectstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.runtime.OperatorException;
import io.epochlog.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class S3SettingsTest {
    @Test
    void defaultsNeedNoBucket() {
        assertThat(readSettings("", "", "")).isNull();
    }

    @Test
    void instanceMetadataIsOffByDefault() {
        assertThat(readSettings("logs", "eu-west-1", ""))
                .isEqualTo(new S3Settings("logs", "eu-west-1", null, false, 60_000));
    }

    @ParameterizedTest
    @CsvSource({
        "'', eu-west-1, '', require object.store.bucket",
        "logs, '', '', requires object.store.region",
        "s3://logs, eu-west-1, '', object.store.bucket=s3://logs is invalid",
        "logs, eu-west-1, 127.0.0.1:9000, object.store.endpoint=127.0.0.1:9000 is invalid",
        "logs, eu-west-1, http://127.0.0.1/logs, without a path",
        "logs, eu-west-1, http://key:password@127.0.0.1, must contain no credentials"
    })
    void errorNamesInvalidSetting(String bucket, String region, String endpoint, String expectedMessage) {
        assertThatThrownBy(() -> readSettings(bucket, region, endpoint))
                .isInstanceOf(OperatorException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("password");
    }

    private static S3Settings readSettings(String bucket, String region, String endpoint) {
        return S3Settings.readFrom(new NodeConfig(
                Map.of(
                        "node.id", "1",
                        "node.role", "broker",
                        "data.directory", "data",
                        "controllers", "100@127.0.0.1:9093",
                        "object.store.bucket", bucket,
                        "object.store.region", region,
                        "object.store.endpoint", endpoint),
                Path.of("")));
    }
}
