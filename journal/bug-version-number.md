# The release had the version number of its predecessor

**Found by** a check of the archive; row N2.

**Symptom.** The documented upgrade unpacked the new archive over the old one, so nothing was left to roll back to.

**Cause.** The build was still numbered 0.1.0.

**Fix.** Each release since 0.3.0 has its own number.

**Test.** `RollingUpgradeTest.archiveDoesNotUnpackOverThePreviousRelease`.

**Cost.** None.
