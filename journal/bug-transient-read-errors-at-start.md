# A burst of read errors at start-up discarded the WAL

An independent tester (a model) showed this on real processes. Three failed reads within a few milliseconds sent intact WAL files
to quarantine on all brokers.

**Cause.** The three attempts of a read had no delay between them.

**Fix.** `ReadRetrier` repeats a read of the real disk for 2 s, on brokers and controllers. An outage that lasts longer still
counts as damage.

**Test.** `ReadRetrierTest`.

**Cost.** A bad sector delays one read by 2 s, at most once a minute.
