package io.epochlog.systemtests.monitoring;

import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.TestProcess;
import org.junit.jupiter.api.Test;

/** These alerts take hours to fire, so Prometheus evaluates them on synthetic series. */
class ScrubAlertTest {
    @Test
    void alertsFireOnlyForFindingsAndForStalledOrOverduePasses() {
        new TestProcess(
                        ExternalPrograms.requireProgram("promtool"),
                        "test",
                        "rules",
                        "src/test/resources/scrub-alerts.yml")
                .run()
                .assertSuccess();
    }
}
