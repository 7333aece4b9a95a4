# librdkafka consumers stalled for 30 s after rapid leader changes

Row F11. An independent tester (a model) found it.

**Symptom.** On busy cores, consumers of 2,664 partitions read nothing while a broker sent Metadata at its rate limit.

**Cause.** librdkafka validates each partition in its own request, and forces a Metadata request for each leadership error. It handles the
later validations' responses only after those thousands of responses.

**Fix.** `RefreshLimiter` gives that client one leadership error per connection, topic and 250 ms. The others become `REQUEST_TIMED_OUT`,
which the sources of 2.1.0, 2.3.0 and 2.14.0 retry after 500 ms without a refresh.

**Failed attempt.** Closing a connection with a backlog of Metadata requests ended the throttling, but consumers still stalled for over 20
s.

**Tests.** `MetadataResponseTest.failedValidationsCauseOneRefreshOfLibrdkafkaPerTopicAndInterval`.

**Cost.** A refresh can come 500 ms later.
