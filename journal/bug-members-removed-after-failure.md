# One broker's failure removed members that were admitted

- **Found by:** an independent tester, a model (`members-removed-after-one-broker-fails`).
- **Symptom:** With members admitted up to the limit on three brokers, one kill removed 1,240 of 117,199, and 692 of 5,666 with a limit of 16 MiB. Offsets were kept.
- **Cause:** Members were admitted up to 2/3 of `group.members.max.bytes` and removed above all of it, so a failover fitted only if it split exactly in half. But 17 offsets partitions split 9 to 8 at best, and assignments grow after the admission.
- **Fix:** Members are removed only above 4/3, which is twice the admission limit.
- **Not chosen:** Admitting less, which lowers a limit. Charging assignments in advance, which cannot foresee added partitions and does not help with an uneven split.
- **Test:** `MemoryLimitTest.keepsAdmittedMembersOfFailedBroker`.
- **Cost:** The members can take 512 MiB instead of 384 MiB of the default heap. Two brokers' failures can still remove members.
