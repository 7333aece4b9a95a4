# Alerts missed what a restarted process had counted

**Found by** an independent tester (a model).

**Symptom.** `DiskDataLost` stayed silent when the controller restarted together with an emptied broker.

**Cause.** The counter was 1 before and after the restart, so `increase()` saw no change. Every hourly rule had the same form.

**Fix.** Those rules also fire on a positive counter of a process that is younger than an hour. The gauge `uptime_seconds` is new.

**Test.** `AlertRuleTest`.

**Cost.** None.
