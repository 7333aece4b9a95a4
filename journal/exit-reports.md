# Exit reports

**Problem.** A FIN followed by a refused connection, or another process's registration, passed for the end of an ISR member. A stopped proxy or a
replacement causes the same, and the old ISR then acknowledged writes after a deletion or forced election. Earlier releases had added a condition for
each such case (`isDiskReplaced`, `isRelocated`), and cases remained.

**Decision.** A process ID is the hash of a token that only the broker and its watchdog know. The watchdog reveals it to the controllers after the exit,
so the report needs no authenticated connection, and a replay is harmless. The other evidence is the process's own registration, a proven restart,
and `broker declare-stopped`. `ProcessExitMonitor` and both conditions are deleted.

**Cost.** In one timing test of a draft, the election after a kill took 0.1 to 0.2 s, and 0.9 to 1.0 s if the watchdog was killed or paused too. 0.3.3 took at
most 0.15 s.

**Not done.** The rule has a simulator fault and a mutation, but no model.

## Related fixes

- Pruning kept only the oldest epochs, so a replica that left long after another lost the entry that shows its last committed batches. The lineage now keeps
  each replica's departure epoch.
- Seed 75000049: the uncommitted tails of two successive leaders looked like records that a lost forced election had removed. Logs are now ambiguous only if
  two share a longer tail.
