package io.epochlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.cli.operator.ClusterView;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.runtime.network.Endpoint;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterClaimBucketCommandTest {
    private final List<Long> delaysMs = new ArrayList<>();

    @Test
    void succeedsAfterTheWatchPeriod() {
        claimBucket(new OperatorResponse.ClaimPending(30_000), new OperatorResponse.Success());

        assertThat(delaysMs).containsExactly(30_000L);
    }

    @Test
    void failsIfAnotherCopyHasRenewedItsClaim() {
        assertThatThrownBy(() -> claimBucket(
                        new OperatorResponse.ClaimPending(30_000), new OperatorResponse.ClaimPending(29_000)))
                .hasMessageContaining("still renews its claim");
    }

    @Test
    void reportsFailureOfTheBucket() {
        assertThatThrownBy(() -> claimBucket(new OperatorResponse.Failure("access denied")))
                .hasMessage("access denied");
    }

    private void claimBucket(OperatorResponse... responses) {
        Iterator<OperatorResponse> remaining = List.of(responses).iterator();
        ClusterClaimBucketCommand.claimBucket(
                ClusterView.connect(
                        (_, request) -> request instanceof OperatorRequest.ClaimBucket
                                ? remaining.next()
                                : new OperatorResponse.Cluster(true, List.of(), List.of(), List.of()),
                        List.of(new Endpoint("host", 1))),
                delaysMs::add);
    }
}
