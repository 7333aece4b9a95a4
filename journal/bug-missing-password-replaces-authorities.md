# A missing password file replaced the authorities of a local cluster

**Found by** a developer (a model), from a lead of an independent tester.

**Symptom.** After `admin.password` was deleted, `cluster start` silently created new certificates, which its clients did not trust.

**Cause.** That file marks a complete set of credentials.

**Fix.** If the cluster has started before and still has its authority, the command fails and names the file.

**Test.** `ClusterSecurityTest`.

**Cost.** None.
