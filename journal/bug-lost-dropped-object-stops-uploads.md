# A lost object stopped uploads after a restore

**Found by** the simulator, in seed 930018386.

**Symptom.** `cluster health` reported `key=...data has no byte at position=277` for good, and the partition uploaded and dropped nothing.

**Cause.** A restored log had dropped its records up to offset 1, and met the marker of the abandoned history. If no later object agrees with the log, `PointerAdoption` compares the
epoch of the last dropped record before it adopts the marker's objects. It read that epoch from the record's object, which the bucket had lost, and which no replica could replace.
Every round failed there. If the abandoned history had deleted the backup's root, the other dropped records were unreadable too.

**Fix.** If that read fails, the epoch comes from the marker's state, which has the epoch history. If the state is lost too, the dropped records count as different: the leader keeps
its own pointer, or else deletes nothing and asks the operator to restore the objects or purge the records.

**Not chosen.** Treating the lost object alone as a difference fixes the seed, but leaves the common case stalled, in which the backup's root is gone.

**Test.** `LostDroppedObjectTest`; all four cases fail without the fix.
