package io.epochlog.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClientLimitsTest {
    @Test
    void leavesDescriptorsForStorageAndPeers() {
        assertThat(ClientLimits.DEFAULTS.limitToOpenFiles(262_144)).isEqualTo(ClientLimits.DEFAULTS);
        assertThat(ClientLimits.DEFAULTS.limitToOpenFiles(20_000).maxConnections())
                .isEqualTo(19_000);
        assertThat(ClientLimits.DEFAULTS.limitToOpenFiles(1_024).maxConnections())
                .isEqualTo(512);
    }
}
