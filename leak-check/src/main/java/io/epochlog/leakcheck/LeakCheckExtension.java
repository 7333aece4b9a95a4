package io.epochlog.leakcheck;

import java.util.List;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Fails a test class that leaked a buffer in the test JVM. JUnit registers it through the service loader. */
public final class LeakCheckExtension implements AfterAllCallback {
    @Override
    public void afterAll(ExtensionContext context) throws InterruptedException {
        assertNoLeaks();
    }

    static void assertNoLeaks() throws InterruptedException {
        List<String> reports = RecordingLeakDetector.collectLeaks();
        if (!reports.isEmpty()) {
            throw new AssertionError(String.join("\n", reports));
        }
    }
}
