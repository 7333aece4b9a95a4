package io.epochlog.metadata;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicSettingTest {
    @ParameterizedTest
    @ValueSource(strings = {"retention.sm", "retension.ms", "retentio.ms", "rettention.ms", "RETENTION_MS"})
    void suggestsSettingForMisspelledKey(String key) {
        assertThatThrownBy(() -> TopicSetting.getByKey(key)).hasMessageEndingWith("did you mean retention.ms?");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "log.roll.ms",
                "segment.hours",
                "flush.bytes",
                "offsets.retention.ms",
                "remote.retention.ms",
                "remote.retention.bytes",
                "retention.mb",
                "retention.s",
                "retention.hours",
                "min.message.bytes",
                "",
                "."
            })
    void suggestsNoSettingWithAnotherMeaning(String key) {
        assertThatThrownBy(() -> TopicSetting.getByKey(key))
                .hasMessageStartingWith("unknown topic setting '" + key + "'")
                .hasMessageNotContaining("did you mean");
    }
}
