# A commit for a recreated topic was lost at a lagging coordinator

- **Found:** An independent tester (a model): with 400 ms between coordinator and controller, 8 of 8 acknowledged commits after a recreation were gone.
- **Cause:** Below version 10 a commit names its topic. The coordinator resolved the name to the deleted ID, and removed the offset when the deletion arrived. A deletion waited only for the topic's own ISRs and a majority of brokers.
- **Fix:** A deletion is answered, and its name reused, only once the leader of each offsets partition has applied it, or a member of that ISR knows that the leader's epoch has ended.
- **Rejected design:** A metadata refresh before each commit would add a round trip, and could not refuse commits while the controllers are down.
- **Regression:** Another tester found that the topic was deleted, and its name blocked, if such an ISR was already unreachable. That deletion now changes nothing.
- **Test:** `CoordinatorFencingTest`.
- **Cost:** A deletion waits for the failover of a silent coordinator. While a whole ISR of an offsets partition is unreachable, it reports a timeout that names those brokers, and the name cannot be reused.
