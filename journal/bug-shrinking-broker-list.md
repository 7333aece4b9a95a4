# Metadata dropped a failed broker at once

Row F10. An independent tester (a model) found it.

**Symptom.** A Java 3.9 producer knew only one broker, and hung when that was killed. librdkafka 2.14 consumers deadlocked after a flaky
network.

**Cause.** A broker leaves the list within a second, and nothing told clients of its return. librdkafka can deadlock if it forgets a broker
during a validation there.

**Fix.** `BrokerListing` keeps a failed broker for 10 s, only for librdkafka consumers. When a broker returns, it disconnects the Java
clients that know at most half of the live ones, after their pending requests.

**Failed attempt.** Keeping the broker for every librdkafka connection that had named a topic made an admin client's group listing wait 60 s
for a machine that was off. Requiring a request without automatic creation still matched DescribeTopics, as a second
tester showed. A consumer is now recognized only by a Fetch.

**Tests.** `MetadataResponseTest`.

**Cost.** A consumer that asks on a connection without a Fetch still forgets the broker, since its request equals an admin client's. An
expected failure in `MetadataResponseTest` shows that.

## Repeats on 0.3.3

The librdkafka script failed 1 of 6 runs. That consumer lacked 300 of 1,794 records, the share of one of six brokers, whereas a deadlocked one
lacks every partition whose leader has moved. The run left no logs; the probable cause is
[the script's firewall rule](bug-metadata-refresh-per-partition.md#repeats-on-033), which could reset the broker's end of a client connection.

With only 2,001 ephemeral ports, the original rule failed its one run. Consumers logged 12 resets, and one stopped reading the partitions
of one broker at the moment when the rule matched its port there; gdb showed neither function of the deadlock. The corrected rule passed 5 of 5 runs, two of them with that
port range and without a reset. Three more runs ended during topic creation on overloaded cores.

**Other connections.** librdkafka also asks for Metadata on its bootstrap and coordinator connections. A group member's connection now keeps the failed broker
too, and so does a request for topics with the address, `client.id` and software of such a connection. A request without topics does not: it is how an
admin client with the same default ID refreshes, and its listings would wait for the failed broker. A broker to which the consumer has sent neither a Fetch nor
a member's request still cannot tell it from an admin client. The deadlock was not run again.

**Validations.** A connection that has sent OffsetForLeaderEpoch now counts as a consumer's too, since no admin client sends it. That covers a new leader before the first Fetch there. A broker that has got only Metadata remains open.
