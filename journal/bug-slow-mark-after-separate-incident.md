# A second slow period kept a healthy broker out of all ISRs for a minute

**Found by** the simulator (seeds 42016286 and 42017760 on 7adf03d, and 700002543 on 60f67e3).

**Symptom.** A broker that was briefly slow twice within ten minutes stayed excluded for 60 s. Its partitions had no spare replica meanwhile.

**Cause.** Every repeated mark lasted six times as long. That growth is meant for a broker that is slow only while it leads.

**Fix**, from the [unreleased work](unreleased-work.md). The duration only doubles if the broker has led for 10 s in between.
Seed 700002543 passes on 60f67e3 with this class alone replaced. A broker that has led for less, or leads nothing, still gets the sixfold duration.

**Test.** `SlowBrokerTest.separateIncidentOnlyDoublesTheMark`.

**Cost.** A broker that becomes slow only after more than 10 s of leading is readmitted more often before its mark reaches an hour.
