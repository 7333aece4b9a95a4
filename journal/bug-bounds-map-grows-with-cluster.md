# Each coordinator kept a map entry for every partition of the cluster

- **Found by:** a reviewer, a model, by reading (L4).
- **Cause:** Every 10 s, the state thread merged all brokers' log starts into one hash map, so single tasks rehashed it, and the collector copied four objects for each partition.
- **Fix:** `PartitionBounds` keeps one array of offsets for each topic.
- **Test:** `PartitionBoundsTest`. The pause was not measured on a broker.
- **Open:** Listing or decoding one broker's bounds is still one task, which its limit of replicas bounds.
