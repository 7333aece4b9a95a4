# `finalize-upgrade` reported a version that it had not set

**Found by** an independent tester (a model).

**Symptom.** With an active controller of 0.2.0, it printed feature version 3 and exited 0.

**Cause.** That controller reports success for its own latest version, and the command printed a constant.

**Fix.** The command reads the version back.

**Test.** `ClusterFinalizeUpgradeCommandTest`.

**Cost.** One more operator request.
