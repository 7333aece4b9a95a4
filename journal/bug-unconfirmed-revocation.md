# A revocation succeeded while a broker still granted the access

Row X2. A model found it by comparing the manual with the promises.

**Symptom.** `acl remove` and `user delete` succeeded, while a broker that was cut off from the controllers kept serving that user.

**Cause.** The reply waited only until a majority of the brokers had persisted the change.

**Fix.** `Revocations` holds the reply until every broker has applied the change on all shards, or has ended by the exit evidence. After 2.5 s it names
the others, and earlier processes on other hosts. Whether a request revokes depends on the request alone, so a resend after a controller's failover waits again.
For that, a password change names the credentials that it replaces.

| Option | Verdict |
|---|---|
| Refuse the change while a broker is down | Rejected: access must be revocable on the other brokers at once |
| Brokers deny everything without the controllers | Rejected: leaders serve without them |
| Count a broker as fenced once its ISRs have moved on | Rejected: it can still answer Metadata and forward requests with its old ACLs |

**Test.** `RevocationsTest`.

**Cost.** While a machine is off without an exit report, each revocation takes 2.5 s and reports an error, although it holds on all other brokers.

## A repeated deletion

An independent tester, a model, saw a repeated `user delete` report "the user does not exist" while a broker still had the user (`revocation-probes`).
The command stopped at its lookup, and a broker refused the deletion of an absent credential without asking the controller.

The command now sends the deletion, and the broker first awaits the confirmation, as for an ACL filter that matches nothing. So `RESOURCE_NOT_FOUND` means that no broker has the credential.
Success for an absent user was rejected: it differs from Kafka, and would hide a mistyped name.

**Tests.** `SaslTest.reportsAbsentCredentialOnlyOnceAllBrokersHaveConfirmed`, `DeploymentTest.managesUsersWithoutLoggingPasswords`.
