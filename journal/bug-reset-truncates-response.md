# A reset truncated a response, and the KafkaJS application crashed

- **Found by:** an independent tester, a model (`kafkajs-stalls-after-reset-truncates-response`). A regression of the [reset for KafkaJS producers](bug-kafkajs-stalls-after-fin.md).
- **Symptom:** With a round trip of 160 ms and 1,200 partitions, Node.js exited with a `RangeError` in 5 of 5 restarts of its bootstrap broker.
- **Cause:** A reset discards the unacknowledged part of a Metadata response. KafkaJS keeps the received part, and appends its next connection's bytes.
- **Fix:** `ResetOnClose` turns `SO_LINGER` off from a write of over 1,100 bytes until the kernel reports all output as acknowledged. The script passes with a kill, a stop and a freeze.
- **Tests:** `KafkaListenerTest.reset*`, `FrozenConnectionsTest`, and the script `reset-follows-large-response`, which passes on all three transports and failed before.

**The first version brought the FIN back.** The watchdog sent a FIN to every socket without `SO_LINGER`, and during failovers many have just got Metadata.
Linux keeps the timeout of a disabled `SO_LINGER`, so a positive one now tells the watchdog to wait for the acknowledgement and then reset.

| `kafkajs-pauses`, on three saturated cores | Sends failed by a FIN, in each run | Runs with a permanent stall |
|---|---|---|
| Before | 40, 68 | 0 of 2 |
| `SO_LINGER` only off | 150 | 0 of 1 |
| With the mark for the watchdog | 71, 54, 95 | 1 of 3 |

The run with the stall logged the mode of each closed socket. None was in the mode that sends a FIN, and the broker itself closed none while its reset was suspended, so its FINs are attributed to
connections that had carried no Produce yet. That is the earlier fix's known remainder. The counts are too noisy to prove that by themselves.

- **Cost:** A few system calls for each large response to a KafkaJS producer. A close or a kill within about a round trip of one sends a FIN, as every one did in 0.4.0.
- **Not chosen:** Resuming once all bytes are sent, which a lost packet would still truncate.
