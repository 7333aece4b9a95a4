# Interrupted recoveries made a returning broker halt the controllers

**Found by** the simulator, in the [unreleased work](unreleased-work.md) (seeds 120014274 and 120061282).

**Symptom.** Two runs of `cluster recover` failed after only one broker had promised their generations, 1 and 2. A third run succeeded
without that broker, with generation 1. When the broker returned, it refused that generation, and the controllers halted until a
further recovery. No record was lost.

**Cause.** A run chose its generation from any one broker's promise, so a minority could get arbitrarily far ahead of the majority.

**Fix.** Before it asks for generation g, a run has a majority persist g - 1. Every later run hears of that, and chooses at least g.

**Rejected.** Letting the simulated operator run the command again, which hides the outage.

**Test.** `RecoveryScenarioTest.brokerThatOnlyInterruptedRecoveriesReachedAcceptsTheSuccessfulOne`. It was not run on real processes.

**Cost.** One more query of the brokers in each run. No message or format changes.
