# Consumers of large records on a saturated link received nothing

Row F12. An independent tester (a model) found it.

**Symptom.** 80 consumers of 8 MB records on 400 Mbit/s completed none in 40 s, and the broker closed 3,380 connections.

**Cause.** Every Fetch got one batch however much was unsent. The buffer limit then closed the oldest transfers, which were the nearest to
their end.

**Fix.** A response above 128 KiB waits unencoded for the response budget (`ResponseReservation`). Meanwhile clients that read nothing for 3
s are closed. The same run completed 227 of a possible 250 records, and closed no connection.

**Failed attempt.** With one queue, slow consumers of 8 MB records throttled an ordinary consumer, as a second tester showed. Responses up
to 2 MiB now have their own share.

**Tests.** `FetchFairnessTest`, `KafkaListenerTest.closesStalledReaderOnRequest`.

**Cost.** A waiting batch is read from disk twice. Slow readers of batches above 2 MiB delay fast ones: the second tester measured 7 MB/s
instead of 464 beside 20 of them. An expected failure in `FetchFairnessTest` shows that. Incomplete Produce
requests on a saturated link are still evicted; the tester measured a quarter of the link's rate there.
