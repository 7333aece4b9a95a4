# A partition that a recovery lost blocked its transactional ID

- **Found:** An independent tester, a model, by reading: L8 of `interactions/findings.md`. It was not run on real processes.
- **Cause:** A marker was given up only for a deleted topic, and a creation that `cluster recover` loses leaves no deletion. Each retry for an unstable purge also added a waiter.
- **Fix:** After a recovery, a partition needs no marker if a stable image that the controller has just confirmed lacks it. Retries read the stability from the image.
- **Test:** `MarkerSenderTest.partitionThatRecoveryLostNeedsNoMarkerOnceImageIsCurrent`.
- **Cost:** One metadata refresh at a time while such a marker is refused.
