# librdkafka's `send_offsets_to_transaction` hung at a restarted broker

**Found by** an independent tester, a model (`librdkafka-send-offsets-hangs-after-restart`). It is the client's bug, and more frequent on Kafka.

**Cause.** `OffsetCommitStalls` ends the hang with a disconnect, but only for 15 minutes after it has seen a broker return. A restarted process sees neither its own return nor an earlier one.

**Fix.** The start of the process counts as a return. **Cost:** for the first 15 minutes of a broker, such a producer is disconnected if it takes over 1.5 s from its offsets to its commit. It reconnects and continues.

**Test.** `TransactionStallsTest.restartedCoordinatorDisconnectsStalledLibrdkafkaProducer`. `OffsetCommitStallsTest` now lets those 15 minutes pass before it asserts that nothing is closed without a failure.
