package io.epochlog.bench.transaction;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceVerifierTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 2})
    void refusesDuplicateAndGap(long sequence) {
        SequenceVerifier verifier = new SequenceVerifier(2);
        verifier.verifyRecord(0, 0);
        verifier.verifyRecord(1, 0);

        assertThatThrownBy(() -> verifier.verifyRecord(0, sequence)).hasMessageContaining("expected 1");
    }
}
