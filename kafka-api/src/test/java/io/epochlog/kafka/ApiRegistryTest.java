package io.epochlog.kafka;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.kafka.security.AccessRules;
import io.epochlog.kafka.session.KafkaApiSettings;
import io.epochlog.kafka.session.StartMode;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;

class ApiRegistryTest {
    @Test
    void refusesToServeApiWithoutRule() {
        ApiRegistry registry = new ApiRegistry(KafkaApiSettings.DEFAULTS, new AccessRules(), null);

        assertThatThrownBy(() -> registry.registerDecoder(ApiKeys.SHARE_FETCH, StartMode.SERIAL, (_, _) -> _ -> {}))
                .hasMessageContaining("SHARE_FETCH has no entry in AccessRules");
    }
}
