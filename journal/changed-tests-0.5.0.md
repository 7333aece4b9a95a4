# Changed tests of 0.5.0

## A test that failed under load

`KafkaListenerTest.largeRequestOfLiveClientIsNotSuspendedWhileBuffersAreFilling` failed once in a full run on a loaded machine, without a change of that code. Its premise is that buffers hold more than a third of 2 MiB.
It sent 512 KiB and counted 200 round trips. But a request's buffer is between one and two times the received bytes, depending on how the reads divide them, so the premise did not always hold.
It now sends 768 KiB, and waits until the listener reports the premise. The assertions are unchanged.

## Upgrades from 0.4.0, and earlier commands

| Test | Change | Reason |
|---|---|---|
| `RollingUpgradeTest.finalizesUnderLoadOnceEveryNodeIsUpgraded` | `broker list` and `cluster verify` of releases before 0.4.0 must now be refused with the release to use; those of 0.4.0, and every release's `topic list`, must succeed | [Intended](bug-earlier-commands-misread-data.md). A broker cannot tell `broker list` from `cluster health`, which would misread |
| `RollingUpgradeTest.rollsBackBeforeFinalization` | The new case of 0.4.0 sets `undelete.retention.ms=0` | Its premise is that deleted records leave the disk |
| `DataCompatibilityTest` | The new archive of 0.4.0 starts with `broker declare-stopped` | Its brokers were killed, and restart at other addresses |
