# Commands succeeded on stale metadata

**Found by** an independent tester (a model).

**Symptom.** The bootstrap broker and one peer were cut off from the controllers. `quarantine restore --execute` exited with 0 and reported nothing missing,
while 200 acknowledged records were. The manual then tells the operator to delete the files. `cluster verify` reported identical replicas after 4 of 8
partitions, and `partition force-election --all` that no partition was offline.

**Cause.** The broker said that no controller had confirmed its metadata, and these commands ignored that.

**Fix.** The quarantine commands, `partition force-election` and the last check of `broker decommission` fail, and `cluster verify` is incomplete.
A command whose bootstrap broker fails no longer continues with a broker whose metadata is unconfirmed.

**Test.** `StaleMetadataTest`. The check in `broker decommission` has none.

**Cost.** These commands need a controller. The operator may have to name another bootstrap broker.
