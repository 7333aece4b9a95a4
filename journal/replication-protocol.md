# Replication protocol

Problem: a partition sees 38 messages a second, so per-partition messages, timers and fsyncs are the cost, and a
failover moves 450 partitions at once.

## Proposals without replies
R5 says that a timed-out proposal stays pending. With request and reply there is a second trap: a *rejected* resend does
not prove that an earlier copy, still in the network, will be rejected too (the follower can be dead for the second copy
and live again for the first). Options: sequence numbers per leader at the controller; or make every rejection increment
the partition version. Chosen: the increment. A proposal is then settled exactly when the leader sees a higher version,
replies are unnecessary, and resending is the only retry logic. Cost: a rejection is a Raft entry. Rejections are rare.

## Credit instead of request and response
"Several fetches outstanding" is implemented as byte credit: the follower names a position once, and afterwards sends
only durable positions and a higher limit. A fetch per response would cost one more message per tick and pair. Two
credit windows keep catch-up from queueing in front of live traffic. A second connection for catch-up was rejected: a
partition that moves between connections needs its own ordering protocol.

## One truncation per epoch
Textbook R6 truncates after each round, to min(leader's offset, own end of that epoch). Working through
follower `1:[0,10) 2:[10,20) 4:[20,..)`, leader `1:[0,5) 3:[5,7)` shows that the intermediate offset (7) belongs to the
leader's records and can fall inside one of the follower's batches. So rounds only move a cursor by whole epochs, and the
single truncation happens at the last round, whose offset is a batch boundary in both logs. `TruncationSearchTest`
compares the result with the true common prefix on 20,000 random log trees.

## Joining a busy partition
"At or past the high watermark" can starve a follower whose acknowledgement always arrives just after the other
follower's. A follower that reaches the log end within 250 ms is therefore marked *joining*, and the high watermark waits
for it until it is proposed. Waiting is always safe.

## No shrinking below two
When no follower is healthy the leader proposes nothing, instead of shrinking to itself plus one dead pair. The larger
recorded ISR costs nothing (writes are refused either way) and leaves more candidates for R7 and R8.

## The leader's own pause
After a pause every follower looks stalled, because their messages are still unread. Timeouts use `ActiveClock`, which
advances at most two ticks between ticks.

## Acknowledging by response number
The first protocol listed a durable position per partition. Each cost the follower a second visit to the log after its
fsync, and the leader a lookup. The leader now remembers the positions in each response, and the follower returns a count.
That is sound because a departure is always sent before any later acknowledgement, and closes the subscription.
