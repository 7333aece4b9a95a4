# A failover widened a shared regular expression

- **Found:** An independent tester (a model), with two users in one group. One was briefly assigned a topic that the other may not describe.
- **Cause:** The result used only the ACLs of members that had sent a heartbeat since the load.
- **Fix:** The logged result can only narrow until all members with that expression have sent one, or have been removed.
- **Test:** `RegexSubscriptionTest.keepsRestrictionOfSilentMemberAfterFailoverUntilItExpires`.
- **Cost:** After a failover, a dead member delays new topics by up to its session timeout.
