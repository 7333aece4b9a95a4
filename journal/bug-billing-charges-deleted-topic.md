# The billing example charged a deleted topic in place of its successor

- **Found:** An independent tester (a model) recreated the topic during a backlog; 20,000 of 44,000 charges were missing (D14).
- **Cause:** `seek` keeps fetched records whose offset equals the new position, and both were 0.
- **Fix:** The example reads the topic ID before it creates a consumer, and creates another for each ID.
- **Not examined:** the Java client does not expose a record's topic ID, so the example relies on its admin client and its consumer seeing the same topic. A broker with stale metadata could break that.
- **Test:** `BillingExampleTest.chargesNoFetchedRecordOfDeletedTopicUnderItsSuccessorsId`.
- **Cost:** A rebalance per recreation.
