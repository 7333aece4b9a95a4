# The billing example charged a recreated topic twice

- **Found:** An independent tester (a model) cut one broker off from the controllers for a second, and recreated the topic. 100 records were charged under both IDs, and 100 valid charges were marked as diverged.
- **Cause:** The example took one Metadata response as proof that its topic was unchanged. A broker answers for a known name from its own image.
- **Fix:** The example describes its topic by ID, with authorized operations. Only admin clients send that request, so a broker can refresh its image first, and answer `LEADER_NOT_AVAILABLE` if that fails.
- **Rejected designs:** Confirming every Metadata request would stop all clients without a controller quorum. The Java admin client exposes no leader epochs to compare, and cannot address a describe to a chosen broker.
- **Test:** `MetadataResponseTest.describesTopicIdWithAuthorizedOperationsOnlyFromConfirmedImage`. The example's use of it was checked with the tester's script.
- **Cost:** Without a controller quorum, the example waits at the first record of a leader epoch that it has not seen. Brokers before 0.3.1 answer without confirmation.
