# The doubled revival delay stalled a flaky network

**Found by** the promise check, once it enforced 5 s in every scenario. `four-leaders-in-two-seconds` cuts off four successive leaders of a partition with three replicas, five times.
From the third sequence on, one change took 3.3 s, and producers stalled for 5.3, 12.4 and 7.7 s, at a load average of about 100.

**Cause.** A regression of [the congestion work](bug-congested-controller-link.md): each failure within a minute doubled a broker's revival delay to 3.2 s, also while a second broker was down, so that partitions had one replica.

**Fix.** The delay is not doubled while another broker is down, unless most heartbeats are late by half the timeout.
The first version made an exception for any congestion, and still stalled for 8.2 s: two reconnecting brokers of four, 84 ms late, count as one. **Test.** `CongestedLinkTest.revivalIsNotDelayedWhileAnotherBrokerIsDown`.

## Four leaders in two seconds

A leader that is cut off is replaced after `controller.broker.timeout.ms`, because a reset connection does not prove that its process has ended. With the default of 1 s, four changes therefore take 3 s
(3.09 s in `seven-brokers`). The scenario sets 300 ms, and requires one sequence within 2 s.

With the fix, all five sequences took about 1 s, and the longest stall was 2.0 s. That run had a load average of 7, and the failed ones of 55 to 114, so the host explains a part of the difference.
