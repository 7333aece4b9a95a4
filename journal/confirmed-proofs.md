# Confirmed proofs

**Problem.** Five controllers in three zones lost a zone with two of them. The others kept running, but the next restart of one process left no active
controller: R13 needs three other reports, because it assumes that every disk was rolled back. Three controllers had the same limit with one dead.

**Decision.** A disk that matches its proof files has lost nothing, unless the files are from a host that the controller has left. Every run on another host has
passed R13, so enough peers have persisted its ID. A majority that knows no such ID confirms the proof. `docs/internals/controller-quorum.md` has the rules.

## Options

`experiments/metadata-rollback/ProofConfirmationModel.java`, with two hosts for each controller and R13's limits on faulty disks:

| Option | Result |
|---|---|
| A matching file suffices | A leader lacks a committed entry at seed 7,718 |
| One peer confirms among five; a flagged disk confirms | Each confirms an old disk at seed 30 |
| Respond before the file is written | Loses an entry at seed 259 |
| Do not adopt the IDs of other voters; count a report whose sender has restarted since | Each confirms an old disk at seed 777 |
| Keep all IDs | Not built: a crash loop would grow every status without limit |
| Keep the highest IDs, and choose one only at the start | With two IDs kept, fails at seed 32: an old disk chooses an ID that is pruned at once |
| **Keep the 16 highest, choose again on learning of a higher one, and require that the last caught-up run is still kept** | Chosen. 100,000 seeds pass, also with only two IDs kept |
| Reuse the proof versions of R16 | Not built: they are on tmpfs only, so reboots of the peers erase them. The mutation `IGNORE_RUNS_ON_OTHER_HOSTS` leaves only them, and loses an entry |
| Replace the proof versions with run IDs | Not built: every crash changes the ID, so it would invalidate a proven report and could write a marker in a rolling reboot |
| Shrink five voters to three after a zone's loss | Not built: it would also cover a reboot, but tolerates only one faulty disk |

`RollbackDetectionModel` now lets any majority confirm any matching file, which is weaker than the product. Its three designs pass 100,000 seeds each, so the
shorter start hides no rollback and adds no marker.

A confirmed start still raises a fence term, and so causes one election. Safety does not need that. It keeps one definition of *caught up*: an applied
entry of a term that began after the start.

## Limits

- A reboot erases the proof, so it still needs R13's reports. `ControllerLimitsTest` keeps that case.
- Two old disks can confirm each other (seed 2,573), as they can pass R13.
- After 16 starts in a row that never catch up, the proof is pruned, and R13 applies.
- Pruning has no proof of safety, only the model.
