# Wrong answers under overload and outages

Independent checks of 0.1.0 reported these. Each was a fallback that looked harmless on the broker and was not at the client.

| Fault | Options | Choice |
|---|---|---|
| The throttled Metadata response had topics without partitions. A classic group assigned nothing for 20 s, and the response bypassed the ACL filter, which looked only at topics without an error | (a) no brokers and no topics: Java ignores it, but the admin client reads it as missing topics; (b) never refuse, and let the client time out after 30 s; (c) close the connection | (c). It loses one property: a client that knows only an overloaded bootstrap broker no longer learns the others from the refusal. The filter no longer depends on the error code |
| With no live broker, Metadata listed none. librdkafka 2.10+ decommissions every broker that a response omits (`rd_kafka_metadata_decommission_unavailable_brokers`) | Always list the answering broker; list all while none is live | The second. With the first, a broker that the others omit would flap in and out of clients' lists |
| `fetch.min.bytes` used the average record size | The tail cache already has cumulative sizes | Exact for cached batches. Older ones count as sufficient. The default of 1 byte needs no lookup |
| Producers hung without a quorum: a broker asked for its first block of 1,000 IDs only when a client needed one | IDs derived from broker and incarnation; blocks in advance | Blocks of 4 million in advance. Derived IDs would need their own rule under R16. Cost: IDs take 4 or 5 bytes instead of 2 in an index's varints |
| `epochlog produce` ignored its timeout: the Java sender does not expire batches while InitProducerId is pending, and `close()` waits for them | `close(timeout)` alone does not help while standard input stays open | The command tracks its oldest pending line itself |
| Full disks refused the offsets topic too, so no group could join | A separate reserve; share the existing one | Groups use the reserve down to its last eighth. Their log is compacted, so it is bounded |
| `cluster health` read only metadata, which nobody updates without a quorum | Always ask every broker (1,000 connections in a large cluster); ask only without an active controller | The second. It also missed `min.insync.replicas=3`, and topics that the caller's ACLs hide |
| The nearest key by edit distance can have another meaning | A distance limit of 1 or 2 still turns `retention.mb` into `retention.ms`, and `min.message.bytes` into `max.message.bytes` | Compare word by word, and allow no other letter in words under four letters |

One case stays: a broker that cannot reach a controller answers `LEADER_NOT_AVAILABLE`, without partitions, for a topic that it has never
seen. Closing the connection instead would deny all metadata to a client that names one absent topic during a controller outage.

## Feature version

The protocol version is negotiated per connection, so two upgraded nodes use version 2 (and its checksums) before the upgrade is
finalized: nothing of that is stored. Stored metadata is encoded in the feature version instead. Finalizing requires every registered
node to be up, because a node that is down may still have the old release.
