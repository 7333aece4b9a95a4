# The billing example kept a lag

**Found by** an independent tester, a model (`billing-example-raises-false-lag-alert`). `SomeGroupBehind` fired for good on a partition that ended with a marker.

**Cause.** The example saved the last record's offset plus 1, so it never passed markers or aborted records. By reading, a restart after those had expired would also have failed with an offset out of range.

**Fix.** It saves `records.nextOffsets()` in the database and the group, also after a poll without records. Committing that only to the group would have fixed the alert and not the restart.
An entry whose offset has not moved is left out, since the client gives an empty Fetch no epoch.

**Test.** `BillingExampleTest.passesMarkerAndRefusesTopicThatWasUndeletedUnderAnotherId`.

## It charged a topic again after `undelete --as`

Another independent tester, a model, made 201 charges for 101 records (`billing-charges-twice-after-undelete-as`). The topic returns under a new ID, which the example took for a recreation.
It now refuses to create a position where its group has already read records; a recreated topic has no such offset. The same test covers it.
