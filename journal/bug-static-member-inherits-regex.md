# A KIP-848 member kept a regular expression that it did not use

- **Found:** An independent tester (a model) restarted static members with topic names in place of an expression (D17).
- **Cause:** The Java client omits an absent expression, also when it repeats a failed heartbeat, and Kafka reads that as unchanged.
- **Fix:** In a join or a full heartbeat, an omitted subscription is empty. A join also clears an inherited assignor and rack.
- **Test:** `PartitionOwnershipTest.dropsRegex*`, `MembershipTest.dropsAssignorAndRackOfReplacedStaticMember`.
- **Cost:** None.
