# An intact WAL file was reported as damaged, depending on the time of day

**Found by** CI. `QuarantineRunbookTest.restoresFromQuarantinedWalFiles` failed once in about ten runs: `quarantine restore` refused an undamaged WAL file with "2 batches that are damaged or name no partition".

**Cause.** `QuarantineReader` tried every position outside an intact batch as a batch header, including an append entry's header. From its byte 22 on, the high watermark passes for
the length, and the third-lowest byte of the append time for the magic byte. That byte is 2 for 65 s in every 4.7 hours, and the run fell into such an interval. The real batch's base offset
plus one then passes for the offset count, and its timestamp supplies the record count. Both were 3 for the test's offset 2 with timestamp 1002, once in each partition.
The false batch failed its CRC, and hid the real one, which then looked like a part of a record's value.

**Fix.** In a WAL frame whose payload has a valid checksum, the reader scans only the appended batches, and skips headers, other entries and padding. A damaged frame, or one that continues
in another file, is still scanned at every position. There, a header that fails its CRC is ignored if an intact batch starts inside it. Other bytes of such a frame can still be reported as a damaged batch.

**Cost.** The commands compute one more CRC over a WAL file or extent. Brokers do not use the reader.

**Wrong guesses.** The machine's load, the topic ID, and a false batch without records.

**Tests.** `QuarantineReaderTest.ignoresAppendHeaderThatResemblesBatchHeader` and `ignoresEntryThatResemblesBatchHeader`. With `faketime` setting the clock to 0x1A302020000 ms,
the system test failed with the same output before the fix, and passes with it.
