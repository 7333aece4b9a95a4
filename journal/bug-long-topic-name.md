# One Fetch or Produce request ended a broker

Row F2. An independent tester (a model) found it.

**Symptom.** 40,000 partitions of a topic name of 30,000 characters made the broker allocate 1.2 GB, and exit.

**Cause.** The bound of the response's size counted the name for each partition, in an `int`. Other handlers compare or copy the name for
each partition too.

**Fix.** The bound counts a name once. No response above 192 MiB is encoded. `EntryCounter` refuses any request whose names, times their
entries, exceed 128 MiB. DescribeConfigs answers each resource once.

**Tests.** `RequestLimitTest.refusesRequestOnlyIfItsEntriesRepeatTooMuchOfAName`,
`KafkaListenerTest.closesOnlyTheConnectionWhoseResponseIsTooLarge`.

**Cost.** None for valid names.
