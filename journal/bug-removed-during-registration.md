# A broker that was removed during its registration neither served nor stopped

**Found by** the simulator (seed 311, after an unrelated change of timing).

**Symptom.** The broker logged for good that no active controller had confirmed its metadata.

**Cause.** Its registration was committed, the reply was lost, and its decommissioning ended. The controller took each repeated request for a
duplicate, and had no registration to answer with.

**Fix.** The controller refuses it as decommissioned, as it does after a heartbeat, and the broker stops.

**Test.** `RegistrationTest.stopsBrokerThatWasRemovedBeforeItLearnedOfItsRegistration`.

**Cost.** None.
