# One user could write under another's producer ID (D5)

**Found by** an independent tester (a model). A user with Write on a topic fenced another user's producer, or made its records pass for
retries of deleted ones.

**Cause.** IDs are consecutive, and Produce accepted any ID from any principal.

**Fix.** An authenticated client's ID carries a hash of its principal in spare bits, which Produce checks. The loss also needed
[an acknowledgement by sequences](bug-reused-sequence-of-deleted-batch.md), which is gone.

**Test.** `ProducerIdOwnershipTest`.

**Cost.** A running producer that changes its principal is refused. One pair of principals in 32,512 shares a hash, and IDs of earlier
releases and of `quarantine restore` are unbound; those can still be fenced (`refusesBatchOfAnotherPrincipalWithEqualHash`, expected to fail).

**Why that is open.** The ID has 15 spare bits, so a check without state cannot separate all principals, and an earlier ID names no owner at
all. Another hash would make 0.3.0 refuse the new IDs during an upgrade. Storing each owner needs a new replicated format. None was built.
