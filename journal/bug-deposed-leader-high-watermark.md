# A cut-off leader stated an old high watermark

**Found by** an independent tester (a model), as a variant of D13.

**Symptom.** The successor had reported 11, the old leader still reported 10, and `kcat -e` ended one record early.

**Cause.** The election follows 1 s of silence, and the old leader serves for 2 s. Fetch confirmed the leadership only for errors.

**Fix.** Once the controller has not confirmed the broker for 800 ms, or an ISR member is disconnected, every Fetch confirms the leadership first.

**Test.** `ConsumerHazardsTest.failedLeaderReportsNoEndOfTheLog`.

**Cost.** Without a controller, each Fetch takes one more round trip, to the ISR.

**Attempts and remainder.** A second tester showed that the first version missed reset connections
(`leaderWhoseConnectionsAreResetReportsNoEndOfTheLog`).
Two more cases followed. A successor now keeps a live member in its ISR for 800 ms unless that member follows it, which covers a
leader that is cut off as a reassignment removes it. Under a broker timeout below 1 s, the controller backdates its confirmations.
`ConsumerHazardsTest` has both.

The controller also failed a running leader at once if its peer port refused connections, or if it announced its stop. It now waits until 800 ms
after the last heartbeat unless it has seen the process's FIN (`leaderWhoseFirewallRejectsTheControllersReportsNoEndOfTheLog`). A draining leader
confirms every Fetch (`leaderThatIsCutOffAsItAnnouncesItsStopReportsNoEndOfTheLog`). That costs up to 800 ms where the active controller missed the
FIN, and one round trip for each Fetch during a drain.
With 600 partitions on one draining leader and about 1,000 records/s, the median latency from producer to consumer settled at 18 ms on both 0.3.2 and 0.3.3.
In the 4 s after a follower was paused, it was 97 ms on 0.3.2 and 280 ms on 0.3.3 (one run each, the whole cluster on four cores of a shared machine).

Still open: that attempt fails for a TCP proxy that stops, which sends the same FIN as an exit. `leaderWhosePeerProxyStopsReportsNoEndOfTheLog` and its
scripted form `leaderThatIsCutOffDuringAPlannedMoveReportsNoEndOfTheLog` are expected to fail.
Two exact fixes were rejected by reading, and not built. Waiting 800 ms for every failed leader doubles the stall of each kill.
Confirming every Fetch adds a round trip to all reads, and 200 ms while any follower is slow.

The registration of another process with the leader's `node.id` skipped the delay, which is [fixed](bug-replacement-registration.md).
