# A librdkafka group could not migrate after a static member's restart

- **Found:** An independent tester (a model) (N9).
- **Cause:** An assignment's user data was dropped only if it equalled the subscription's, which a restart replaces.
- **Fix:** It is always dropped for `cooperative-sticky`.
- **Test:** `ProtocolUpgradeTest.migratesCooperativeStickyMemberWithUserDataOfItsPredecessor`.
- **Cost:** None.
