# A rebalance of over 12,500 moves failed

**Found by** an independent tester (a model); row N5.

**Symptom.** No move started, and the error mentioned TLS.

**Cause.** One request exceeded `client.max.request.entries`. Cancellations had the same mistake.

**Fix.** Both are sent 2,000 partitions at a time.

**Test.** `ReassignmentRequestsTest`.

**Cost.** An interrupted command has started a part of the moves.
