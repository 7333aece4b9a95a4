# One broker's failure removes members that were admitted

- **Found by:** an independent tester, a model (`members-removed-after-one-broker-fails`).
- **Symptom:** With members admitted up to the limit on three brokers, one kill removed 1,240 of 117,199, and 692 of 5,666 with a limit of 16 MiB. Offsets were kept.
- **Presumed cause:** Admission up to two thirds leaves no margin: assignments grow after it, and 17 offsets partitions split 9 to 8.
- **Open.** No fix was tried, and only the tester's script shows it.
