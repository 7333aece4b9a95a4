package io.epochlog.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ErrorReporterTest {
    private static final String MODULE = "org.apache.kafka.common.security.scram.ScramLoginModule";

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SSL | ssl.truststore.location | missing.jks | missing.jks",
                "SSL | ssl.truststore.location | pom.xml | pom.xml",
                "SASL_PLAINTEXT | client.id | without-jaas | JAAS",
                "SASL_PLAINTEXT | sasl.jaas.config | " + MODULE + " required password=\"hunter2\" | sasl.jaas.config",
                "SASL_PLAINTEXT | sasl.jaas.config | " + MODULE + " required password=a hunter2; | sasl.jaas.config",
                "SASL_PLAINTEXT | sasl.jaas.config | " + MODULE + " hunter2; | sasl.jaas.config"
            })
    void namesRootCauseOfInvalidSecuritySettingAndNoSecret(
            String protocol, String key, String value, String expectedText) {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "bootstrap.servers", "127.0.0.1:1", "security.protocol", protocol, "sasl.mechanism", "SCRAM-SHA-512"));
        settings.put(key, value);

        assertThat(ErrorReporter.describeFailure(
                        catchThrowable(() -> Admin.create(settings).close())))
                .contains(expectedText)
                .doesNotContainIgnoringCase("hunter2")
                .hasLineCount(1);
    }
}
