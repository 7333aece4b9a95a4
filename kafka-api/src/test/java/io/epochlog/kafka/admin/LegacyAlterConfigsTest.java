package io.epochlog.kafka.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterConfigsRequestData;
import org.junit.jupiter.api.Test;

final class LegacyAlterConfigsTest {
    @Test
    void expandsRepeatedResourceOnlyTwice() {
        AlterConfigsRequestData request = new AlterConfigsRequestData();
        for (String name : List.of("events", "events", "charges", "events", "events")) {
            request.resources()
                    .add(new AlterConfigsRequestData.AlterConfigsResource()
                            .setResourceType(ConfigResource.Type.TOPIC.id())
                            .setResourceName(name));
        }

        assertThat(LegacyAlterConfigs.convertRequest(request).resources().stream()
                        .map(resource -> resource.resourceName()))
                .containsExactly("events", "events", "charges");
    }
}
