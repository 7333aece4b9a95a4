# Simultaneous commits of wide transactions stalled all brokers

- **Found:** An independent tester, a model: `capacity/simultaneous-commits-stall-all-brokers`.
- **How it showed:** 1,000 producers committed at once, each in 1,000 partitions. Before the fix, brokers were declared down 8 times in 34 s, a plain producer waited 15.0 s, and 65 commits returned.
- **Cause:** `MarkerSender` sent a million requests in a few tasks, and repeated each refused one every 200 ms.
- **Fix:** A queue for each partition, and a window for each destination broker. The receiver appends in time slices. [Bounded work](bounded-work.md) has the design.
- **Result:** In two runs, no broker was declared down, the producer waited 0.6 and 0.8 s, and all 1,000 commits returned.
- **Test:** `MarkerSenderTest`, `StepQueueTest`.
- **Cost:** One further low-priority task on each side of a marker. A broker sends another at most 1,024 markers for each commit latency.
