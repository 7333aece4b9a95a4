# A protected group released records that another group kept (W6)

**Found by** an independent tester (a model), in the [promise check](promise-check.md).

**Symptom.** One of two protected groups refused a DeleteRecords. The other's released offset rose anyway, so it could not be reset to records that still existed. Retention did the same.

**Cause.** `RetentionChannel.limitToReleased` asked all groups at once, and each committed its release.

**Fix.** With several groups it first asks what each would release, and then releases only the minimum.

**Test.** `ReleasedOffsetsTest.groupReleasesNothingThatAnotherGroupKeeps`.

**Cost.** One more round trip for such topics. A reset between the two rounds, or a deletion that then fails, still leaves a release, which only refuses a later reset. A coordinator of 0.4.0 releases in the first round.
