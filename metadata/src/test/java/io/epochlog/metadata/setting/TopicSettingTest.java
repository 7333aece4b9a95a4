package io.epochlog.metadata.setting;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopicSettingTest {
    @ParameterizedTest
    @CsvSource({
        "message.timestamp.type,LogAppendTime,CreateTime",
        "remote.log.copy.disable,true,false",
        "remote.log.delete.on.disable,true,false",
        "remote.copy.lag.ms,1000,0",
        "remote.copy.lag.bytes,1000,-1",
        "local.retention.ms,-3,1000",
        "local.retention.bytes,-3,-1",
        "file.delete.delay.ms,86400000,1000",
        "errors.deadletterqueue.group.enable,true,false"
    })
    void refusesValueWithoutEffectOnWhatIsKept(String key, String refusedValue, String acceptedValue) {
        String expectedPrefix = key + "='" + refusedValue + "' is invalid";
        assertThatThrownBy(() -> TopicConfig.DEFAULTS.mergeSettings(Map.of(key, refusedValue), List.of()))
                .hasMessageStartingWith(expectedPrefix);
        assertThatThrownBy(() -> ClusterSettings.DEFAULTS.mergeSettings(
                        Map.of(TopicSetting.getByKey(key).getClusterKey(), refusedValue), List.of()))
                .hasMessageStartingWith(expectedPrefix);
        assertThat(TopicConfig.DEFAULTS
                        .mergeSettings(Map.of(key, acceptedValue), List.of())
                        .overrides())
                .isEqualTo(Map.of(key, acceptedValue));
    }

    @Test
    void storesRemovedTimestampLimitOnlyIfUnlimited() {
        String key = "message.timestamp.difference.max.ms";
        assertThatThrownBy(() -> TopicConfig.DEFAULTS.mergeSettings(Map.of(key, "1000"), List.of()))
                .hasMessageContaining("Use message.timestamp.before.max.ms");
        assertThat(TopicConfig.DEFAULTS
                        .mergeSettings(Map.of(key, Long.toString(Long.MAX_VALUE)), List.of())
                        .overrides())
                .isEqualTo(Map.of(key, Long.toString(Long.MAX_VALUE)));
    }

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
