# Commands of earlier releases misread the data of a later cluster

**Found by** an independent tester, a model.

**Symptom.** `quarantine restore` of 0.3.3 appended an aborted record and two markers as data. Running about 25 commands of each of the four earlier releases against a cluster with shards, a bucket, transactions, a compacted and a hidden topic showed more. `cluster finalize-upgrade` of 0.4.0 reported feature version 4 for a cluster at 5. `cluster recover` of 0.2.0 to 0.4.0 hung without any output.

**Cause.** Brokers answered every request in whatever version the command read. An earlier recovery cannot decode the image, but asks for it only after the brokers have promised its generation.

**Fix.** `CommandVersions` lists the answers that earlier commands misread, and `RecoveryResponder` refuses a protocol version below the feature version.

| Command of | Result |
|---|---|
| 0.1.0 to 0.3.3: `topic`, `group`, `produce`, `consume` | Served. They use Kafka's protocol, so `consume` is an ordinary `read_uncommitted` consumer |
| 0.1.0 to 0.3.3: `partition`, `broker`, `cluster`, `reassignment`, `quarantine` | Refused, with the release to use. They would overlook hidden topics |
| 0.4.0: `quarantine`, `cluster finalize-upgrade` | Refused likewise |
| 0.4.0: a change that can delete records | It gets no preview, which could omit a partition without a leader, and therefore asks |
| 0.4.0: the others | Served. `transaction list` skips the offsets topic by itself, which no broker can tell |
| `cluster recover` | No broker answers; the brokers' logs name the cause |
| `log dump` | Fails on the first WAL entry |

**Test.** `OperatorVersionTest`, `EarlierRecoveryCommandTest`.

**Cost.** A script that still calls `cluster health` of 0.3.3 fails after the finalization.

**Options.** Refusing only while a hidden topic exists would make such a script fail at random. Refusing all of 0.4.0's commands would break scripts that read correctly. Refusing only the checksums hid the reason, since the earlier `cluster verify` prints no broker's message.
