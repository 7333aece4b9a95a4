# `cluster health` took 15 s with over 10,000 topics

- **Found by:** an independent tester, a model (H40).
- **Cause:** The command sent one request for each topic, in sequence, and the broker confirmed its metadata with a controller for each. It repeated that for each topic with a refusing partition.
- **Fix:** `DescribeTopics` returns up to 500 topics or 2,000 partitions. A response ends before an absent topic, which the single request then settles. Other commands that read all topics share it.
- **Not chosen:** Pipelining the single requests. A broker runs a connection's operator requests in sequence.
- **Result:** With 12,000 topics, 1.7 and 1.5 s instead of 10.2 and 9.2 s, alternately on one cluster.
- **Test:** `ManyTopicsTest`, `AdminApiTest`.
- **Cost:** With 20 topics or more, a broker of an earlier release closes one connection and logs it, and the command then asks it for each topic.
