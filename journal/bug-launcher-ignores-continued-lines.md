# The launcher ignored continued lines

**Found by** an independent tester, a model, on 0.4.0: `applications/continued-directory-list-gets-too-little-memory`.

**Symptom.** With four entries of `data.directory` on several lines, or with `shard.count=04`, four shards got the memory limits of one.

**Cause.** `bin/epochlog` read physical lines, and the server reads a properties file.

**Fix.** The launcher joins continued lines, and drops a number's leading zeros. Asking the server's parser instead would add a JVM start to each launch.

**Test.** `DistributionTest.memoryLimitsFollowTheShardCountInAnySyntax`.
