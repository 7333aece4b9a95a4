# A second process opened a live directory after `.lock` was deleted

**Found by** an independent tester (a model).

**Symptom.** On real processes with other ports, a second broker replayed the live WAL and replaced `metadata/image` before the controller
refused its ID. A second controller appended to the live metadata log and became the leader.

**Cause.** The lock belonged to the deleted file's inode, and the second process created and locked a new file.

**Fix.** `FileDisk` also takes an `flock` on the directory, for brokers, controllers, `cluster recover` and `log dump`. It keeps the file lock,
which is the only one that releases up to 0.3.1 take. Recreating the file periodically would leave a window.

**Test.** `ServerMainTest.keepsItsDirectoryLockedAfterTheLockFileIsDeleted`.

**Cost.** One file descriptor.
