# An abandoned group deletion removed later commits

- **Found:** A developer (a model), as a remainder of [the fix for delayed admin requests](bug-delayed-admin-request.md). On real processes, DeleteGroups or OffsetDelete was dropped until its client had timed out, and TCP retransmitted it after another client's commit.
- **Cause:** The coordinator executed a deletion whenever it arrived.
- **Fix:** A deletion that would remove a commit newer than its connection needs evidence that its client still waits (`DeletionOrder`). A Java client gives that by repeating it on a new connection. For other clients, the connection must stay open for 2 s.
- **Open:** librdkafka keeps its connection after a timeout below `socket.timeout.ms`, and any disconnect can be delayed. Such a request is byte for byte that of a long-lived client that deletes a group after its consumers have stopped. Those clients repeat no request, so a refusal would fail plain use (`DelayedAdminRequestTest.delayedGroupDeletionKeepsLaterCommit`).
- **Regressions:** An independent tester (a model) found two. A deletion that was queued behind another's wait removed commits made meanwhile; it now counts from when its connection was last idle. OffsetDelete was refused while another partition of the topic was committed, because commit times are kept per topic. A partition that an OffsetDelete names now gets its own time from then on (`PartitionCommitTimes`, at most 50,000 per broker); one for every offset would double their memory. A commit of another partition between a request's arrival and its first execution still refuses it once, and the repeated request succeeds.
- **Test:** `DelayedDeletionTest`, `DelayedAdminRequestTest`.
- **Cost:** One reconnection, or 2 s, for a deletion on a connection that is older than the group's last commit or the coordinator's load.
