package io.epochlog.storage.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutcomeCacheTest {
    private static final TransactionRange COMMITTED = new TransactionRange(7, 0, 10, 20, false);
    private static final TransactionRange ABORTED = new TransactionRange(7, 0, 30, 40, true);

    private final OutcomeCache cache = new OutcomeCache(2);
    private final long emptyScopeId = cache.createScope();
    private final long scopeId = cache.createScope();

    @Test
    void findsOnlyTransactionOfThatScopeProducerAndOffset() {
        cache.addTransaction(scopeId, COMMITTED);
        cache.addTransaction(scopeId, ABORTED);

        assertThat(cache.findTransaction(scopeId, 7, 10)).isEqualTo(COMMITTED);
        assertThat(cache.findTransaction(scopeId, 7, 39)).isEqualTo(ABORTED);
        assertThat(cache.findTransaction(scopeId, 7, 25)).isNull();
        assertThat(cache.findTransaction(scopeId, 7, 40)).isNull();
        assertThat(cache.findTransaction(scopeId, 6, 10)).isNull();
        assertThat(cache.findTransaction(emptyScopeId, 7, 10)).isNull();
    }

    @Test
    void keepsLongerRangeOfOneTransactionAndEvictsOldestTransaction() {
        cache.addTransaction(scopeId, COMMITTED);
        cache.addTransaction(scopeId, new TransactionRange(7, 0, 15, 20, false));
        cache.addTransaction(scopeId, ABORTED);
        assertThat(cache.findTransaction(scopeId, 7, 10)).isEqualTo(COMMITTED);

        cache.addTransaction(scopeId, new TransactionRange(8, 0, 10, 50, false));

        assertThat(cache.findTransaction(scopeId, 7, 10)).isNull();
        assertThat(cache.findTransaction(scopeId, 7, 30)).isEqualTo(ABORTED);
    }
}
