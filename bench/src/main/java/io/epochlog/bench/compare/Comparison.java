package io.epochlog.bench.compare;

import io.epochlog.bench.report.BenchReport;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The runs of a comparison so far, in the order of their execution. */
public record Comparison(String title, String environment, Map<String, String> workload, List<Run> runs) {
    /** One run. {@code report} is null exactly if {@code error} prevented its completion. */
    public record Run(
            Contender contender,
            double ratePerBroker,
            int repeat,
            @Nullable BenchReport report,
            @Nullable String error) {
        /** Whether every record was acknowledged and verified, regardless of latency. */
        public boolean hasVerifiedAllRecords() {
            return report != null
                    && report.verification().violationCount() == 0
                    && report.verification().acknowledgedCount()
                            == report.verification().sentCount();
        }
    }
}
