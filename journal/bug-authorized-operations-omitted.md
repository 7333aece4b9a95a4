# kafka-python's admin client failed on omitted authorized operations

- **Found:** An independent tester (a model): five methods of kafka-python 2.3 always raised "31 is not a valid ACLOperation".
- **Cause:** Brokers ignored the request for authorized operations, and the client decodes the placeholder's bit 31 as an operation.
- **Fix:** Metadata, DescribeCluster, DescribeGroups and ConsumerGroupDescribe state what the client's ACLs allow.
- **Test:** `AuthorizedOperationsTest`.
- **Cost:** Eight ACL lookups per topic, only in responses that include the field.
