# An AlterConfigs that repeated one resource blocked a broker

**Found by** `RequestFuzzTest`, which failed once on a machine that also ran seeds.

**Symptom.** The state thread was silent for 1.5 s, so the watchdog reset the test's next connection. In an earlier loaded run that request had taken 1.4 s.

**Cause.** By reading, `LegacyAlterConfigs` expanded each of 49,000 equal resources into dozens of operations before the handler refused them as duplicates.

**Fix.** It expands a repeated resource only twice. In one run of the unchanged test, the request then took under 0.3 s. Different resources are still expanded all at once.

**Test.** `LegacyAlterConfigsTest`.
