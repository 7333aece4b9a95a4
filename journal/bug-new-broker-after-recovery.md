# No new broker could join after a recovery

**Found by** an independent tester (a model); row F17.

**Symptom.** A broker with a new ID registered eight times a second, and never stayed in an ISR.

**Cause.** Its first incarnation was 1, which belongs to generation 0, and a broker ends each registration of an earlier generation.

**Fix.** Incarnations start in the current generation.

**Test.** `RecoveryScenarioTest.brokerWithNewIdRegistersOnceAfterRecovery`.

**Cost.** None.
