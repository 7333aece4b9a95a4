# `remote.storage.enable` was accepted with a bucket on which tiering cannot work

- **Found:** An independent tester, a model: M1 and M3 of `interactions/findings.md`, by reading.
- **How it showed:** With a directory bucket or without write access no upload would complete. With versioning, deleted records would stay, and delete markers would slow the listing of claims. The setting cannot be undone.
- **Cause:** The only check was one LIST without `StartAfter`.
- **Fix:** `BucketProbe` tries PUT, LIST with and without `StartAfter`, a range GET, HEAD and DELETE. A broker registers the bucket only if all behave as `ObjectStore` specifies. A failed request is retried; a wrong answer is logged once.
- **Test:** `BucketProbeTest` against a mock, `S3ObjectStoreTest` against Garage, `TieredStorageTest.remoteStorageIsRefusedUntilBucketIsCompatible`. Nothing was run against Amazon S3.
- **Options and remainder:** `GetBucketVersioning` and deletion by version ID need further permissions, so versioning is recognized by `DeleteMarker` in the answer to DeleteObjects. A bucket that 0.4.0 registered, or that gets versioning later, stays registered: brokers only warn at their start.

## Regression: a transient fault refused a good bucket until a restart

- **Found:** An independent tester, a model: `probe-verdict-outlasts-transient-fault`.
- **How it showed:** GET responses were corrupted while all brokers started. `remote.storage.enable` stayed refused after the fault.
- **Cause:** A negative result of the probe was final.
- **Fix:** While no bucket is registered, a broker repeats the probe after 5 s, and doubles that delay up to an hour, because each probe leaves versions in a bucket with versioning.
- **Test:** `TieredStorageTest.remoteStorageIsRefusedUntilBucketIsCompatible`.
