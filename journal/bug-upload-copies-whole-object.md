# Each upload copied its batches on the state thread

- **Found by:** a reviewer, a model, by reading (L3).
- **Cause:** A snapshot needs the digests of each producer's last five batches. `SnapshotCapture` copied all unflushed batches for that, up to 64 MiB, into one new array.
- **Fix:** It copies only those five of each producer, and none without a producer.
- **Test:** `SnapshotExportTest`. The pause was not measured on a broker.
- **Open:** If each producer has at most five batches in the object, all are still copied. Each upload stores the whole producer state.
