package io.epochlog.systemtests.monitoring;

import io.epochlog.systemtests.fixture.ExternalPrograms;
import io.epochlog.systemtests.fixture.TestProcess;
import org.junit.jupiter.api.Test;

/** The alerts on synthetic series, for cases that take hours on a real cluster. */
class AlertRuleTest {
    @Test
    void alertsFireOnlyInTheExpectedCases() {
        new TestProcess(
                        ExternalPrograms.requireProgram("promtool"),
                        "test",
                        "rules",
                        "src/test/monitoring/alert-cases.yml")
                .run()
                .assertSuccess();
    }
}
