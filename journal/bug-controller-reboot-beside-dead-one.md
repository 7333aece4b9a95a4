# A controller that reboots beside a dead one does not join (open)

**Found by** an independent tester (a model); row H2.

**Symptom.** With one of three controllers dead, the reboot of another leaves none active until the dead one is back, or `controller.lost.voters` names it.

**Cause.** R13. A reboot erases the proof files, so the disk may be a snapshot that lacks entries which only the dead controller has.

**Attempts.** In `experiments/quorum-loss/controller_reboot_model.py`, X reboots, Y runs and Z is dead. The last column is another ordinary
sequence: Z is down, Y dies, and Z returns without a reboot.

| X joins | Loses a committed entry | After a power loss | After a clean stop | X and Z continue |
|---|---|---|---|---|
| With all peers (R13) | No | Waits | Waits | Yes |
| With any peer | Yes, in 5 steps | Joins | Joins | Yes |
| With any peer after a recorded stop | Yes: a snapshot from the stop has the record | Waits | Joins | Yes |
| With Y, if it has promised Y to form no majority without it | No | Joins | Joins | Waits for Y |
| The same, and X can revoke the promise alone | Yes | Joins | Joins | Yes |
| With Y, if it made that promise at a clean stop | No | Waits | Joins | Yes, unless X has just stopped |

**No rule ends both waits.** Take a snapshot of X while Z is down. Cut off Y, and let X and Z commit an entry, as the last column requires. Then cut off Z, and
reboot X on the snapshot. X and Y now see exactly a power loss of X beside a dead Z, and lack the entry. That is one rolled-back disk, which the fault model allows.
A rollback marker would protect the records, but Z can return with other committed entries at the same indexes.

**Not built.** The fourth rule only exchanges one wait for the other. The sixth is safe in this model, and would cover planned reboots but not the test's power loss.
It needs an orderly stop of the Raft node, a new record, and a model with terms, five voters and growth.

**Test.** `ControllerLimitsTest.controllerRebootsWhileAnotherIsDead` is expected to fail.
