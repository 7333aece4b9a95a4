# A transaction's additions took quadratic space in the offsets log

- **Found by:** a reviewer, a model, by reading (L5).
- **Symptom:** Confirmed in a test: 400 partitions, added in separate writes, took over 2,000 bytes each.
- **Cause:** Each write stored the transaction's whole registration.
- **Fix:** From feature version 5 and 32 partitions on, a record of key type -511 has only the added ones (`PartitionAdditions`), under 300 bytes each. The table computes it from the value last written, so
  the coordinator is unchanged. A load skips one whose earlier record compaction has removed, since the copy follows.
- **Not chosen:** Additions for every size. Small transactions gain nothing, and keep their tested format. Only `experiments/bounded-work/small-limits.patch` lets the simulator reach the new record; seeds 1..200 and 80000300..80000420 passed with it.
- **Test:** `LargeTransactionTest`, with compactions and failovers.
- **Open:** An addition still copies the list in memory, and a write compares it.
