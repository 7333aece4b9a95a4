# Each producer ID has one principal

**Problem.** [A 15-bit hash](bug-foreign-producer-id.md) let one pair of principals in 32,512 use each other's IDs. Transactional IDs and those
of 0.2.0 had no owner, and an anonymous listener could use any ID.

**Decision.** The controller assigns each principal an index, which takes the hash's bits. A recorded counter value separates the two kinds of ID.
A transactional ID gets a counter value for which the whole ID routes to its coordinator, and a new ID when its principal changes. No model was built.

| Option for earlier IDs | Result, by reasoning |
|---|---|
| Refuse all after a grace period | Stock clients raise the epoch or fail, and request no new ID. The refusal can also answer the retry of a stored batch, which the application then duplicates |
| Accept them forever | The fault stays |
| A retriable error until the ID is claimed | Every producer gets errors at the finalization, and depends on the controllers |
| **Accept and claim for 7 days, retriable for one more, then refuse** | Only a producer that was idle throughout is refused, and it has no retry in flight |

**Wrong guess.** The reply to a request does not imply that the image shows its barrier as stable. The broker therefore takes the reply itself as that proof.

**Costs.** A principal's first producer needs the controllers. Indexes are never reused, so principal 32,513 is refused. At most 100,000 IDs
are claimed; a user with Write can fill that table, or claim an idle ID, during the 8 days. After 274,000 blocks, about one per broker start, the
counter reaches the index's bits, and authenticated producers are refused.
