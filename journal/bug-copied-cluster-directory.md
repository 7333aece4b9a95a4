# `start-node` in a copied directory ran on the original's data

**Found by** an independent tester (a model); row D41.

**Symptom.** A topic that was deleted in the copy was gone from the original.

**Cause.** A node's configuration names its data directory by an absolute path. `cluster recover --data-directory` read the same
file.

**Fix.** Opening a cluster directory corrects that path.

**Test.** `ManifestFileTest.nodeOfACopiedDirectoryUsesTheCopy`.

**Cost.** None.

**Attempts and remainder.** A relative path would not have protected directories that a released build wrote.
