# Numbered topics were refused, and equal keys stalled a broker

Row F3 (and the known limit A1). An independent tester (a model) found it.

**Symptom.** Clients of 992 or 1,027 numbered topics were refused for good. 1,500 equal group IDs in a small frame stalled the state thread
for seconds.

**Cause.** Kafka's keyed collections use linear probing on unmixed hash codes, and take cubic time in the size of a cluster. Our guard
estimated that cost and refused the request. It skipped small frames, and the cost is real for ordinary names.

**Fix.** At a node's start, `KeyedCollectionInstaller` defines the two collection classes as empty subclasses of `KeyedCollection`, a list
that hashes nothing until a lookup. The node stops if that is not in effect. The guard is deleted. Hash maps of request entries in Metadata,
DescribeConfigs and `DuplicateEntries` now have ordered keys. The tests of `groups` and `kafka-api` run on the replacement; the simulator,
the commands and the clients of system tests keep Kafka's classes.

**Rejected.** Subclasses cannot help, because the methods are final and Kafka's parsers and coordinator create the collections. A copy of
the class earlier on the class path would depend on the order of `lib/*`.

**Tests.** `KeyedCollectionTest` (nine naming schemes at every count to 100,000, and a comparison with Kafka's class), `RequestLimitTest`.

**Cost.** A new version of kafka-clients needs a check of the collection methods that it calls; `valuesSet`, `sort`, `moveToEnd` and
`mustAdd` are absent, since no code in a node calls them. The hash tables inside Kafka's group coordinator were not examined for colliding
topic names.
