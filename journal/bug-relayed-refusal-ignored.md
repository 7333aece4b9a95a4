# A cut link between a coordinator and a leader stalled transactions

**Found by** seed 82500067 on 15996f72: a transactional producer had no success for 5 s. `CallChannel` already repeated a silent call through other brokers, but had no test.

| Cause | Effect | Fix |
|---|---|---|
| A relay that did not reach the destination answered `RETRY`, so the sender ignored each relayed `RETRY`, also the destination's own | One transient refusal of a marker cost the link's timeout, 3 to 5 s | Such a relay sends an empty reply. Any other completes the call |
| A refused or reset connection failed the call before the 500 ms after which relays began | Behind a firewall that rejects connections, no request ever arrived | After a failed direct call, relays begin at once until a direct reply arrives |

**Test.** `TransactionRelayTest`; one case fails without each fix. With short fault phases and `LEADER_WITHOUT_ISR` in three of four transactional seeds from 83000001,
8 of about 290 seeds failed before, and none of 600 after.

**Wrong guess.** Its first version waited for the record to become readable, and passed without the fix: the leader's periodic review fetches the decision by itself.
What stalls is the producer's next transaction, which waits for the coordinator.

**Cost.** Until the controller fails a killed broker, each call to it is also sent to three relays.
