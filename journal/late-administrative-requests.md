# Late administrative requests: keys, answers and the deadline

**Problem.** `ChangeOrder` compared a request only with other values of the same resource. A late request could still delete later records, undo an
undeletion or a revocation, or take effect a minute after its timeout. The plan and its model are those of the rule for late requests; the model omits the keys.

**Decision.** More keys (docs/internals/controller.md), no `default` branch over `ControllerRequest`, an entry in `OrderRules` for each operator request,
a committed check before each change, and a deadline on the controller's clock. The new fields are in messages only, so all of it works before finalization.

## What was built and partly undone

| Attempt | Result | Now |
|---|---|---|
| Refuse any client's deletion up to the high watermark after an append, and let one repetition within 60 s delete up to the refusal's offset | An independent tester (a model) saw 0 of 8 calls of librdkafka and kafka-python succeed with three leaders, which refused in turn. With one leader, every second call left records that preceded it: a broker cannot tell the next call from a repetition | Only for Java, which repeats within the call, and for 5 s. The others keep the wait for a FIN and the table of log starts, which the plan wanted to delete |
| No override for destructive settings | `create_topics` and then `alter_configs` failed for 7 of 20 new kafka-python clients, without an exception, and for 6 of 20 of aiokafka | The same client passes its own creation after 2 s. kafka-python also passes its own settings |
| Disconnect kafka-python, so that it raises | Not built: `await_ready` then fails for that broker for good | Metadata names the answering broker as its controller, so it needs no second connection |
| Renew kafka-python's bound at every response | Not built: its background Metadata can be delayed together with a change | Only Java, with one request in flight, gets that |

The first test with real clients passed, because it had one partition and repeated each call until it succeeded.

## Verdicts

| Row | Verdict |
|---|---|
| L2 | Fixed for Java. Open for other clients, after the attempt above: `delayedPurgeKeepsRecordsThatWereAcknowledgedAfterItWasSent` |
| L3 | Fixed, unless kafka-python, sarama or an unnamed client created the topic itself: `settingOfUnnamedClientSparesTopicThatItCreatedLater` |
| L4 | Fixed for deletions, and for destructive settings of all clients but kafka-python: `kafkaPythonWhoseDisconnectIsDelayedDoesNotReplaceItsLaterSetting`. Creations, other settings and removals of permissions still override |
| L5 | As L2 to L4, since the rule does not depend on the cause of a delay |
| X1 | Fixed |
| R11 | Open. Java 4 keeps its connections, and a response renews each. The effect with many brokers was not measured |
| R12 | Open, and wider: late and fresh requests are the same bytes. aiokafka now raises an error |
