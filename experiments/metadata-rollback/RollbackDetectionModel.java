// Randomized model of how one, three or five controllers detect that their log may have been rolled back.
//
// Usage: java RollbackDetectionModel.java SEED_COUNT [VARIANT ...]   (see RandomizedModel.java)
// Faults, all unlimited: process crashes, reboots, empty disks, restores of any snapshot, and controller.lost.voters.
// Invariant: a leader that lacks a committed entry commits nothing without a rollback marker in its own branch of the log.
import java.util.*;

public class RollbackDetectionModel extends RandomizedModel<RollbackDetectionModel.Variant> {
    enum Variant {
        design,
        design_rolling_reboots, // any crashes, but one unproven disk at a time: no marker may be written
        proof_inherited_from_unproven_run, // an unproven process writes the proof file too
        only_candidate_decides, // votes do not carry the marker
        marker_after_opening_entry, // the leader keeps the marker in memory until its opening entry has committed
        proven_reports_not_covered, // proven peers count although the candidate is behind them
        one_proven_report_suffices,
        design_moves, // disks return, as old copies, to hosts that have not rebooted and that they left in turn
        moves_without_versions,
        limit_moves_to_crash_state // they left those hosts together, so the files equal those after a crash of all processes
    }

    record Entry(Entry parent, int id, int term, int index, boolean isMarker) {
        static final Entry EMPTY = new Entry(null, 0, 0, 0, false);

        int getPosition() { return term * 1000 + index; }

        boolean containsEntry(Entry other) { return this == other || index > other.index && parent.containsEntry(other); }

        boolean hasMarkerAfter(Entry other) { return id > other.id && (isMarker || parent.hasMarkerAfter(other)); }
    }

    record Disk(int term, Entry log) {}

    record Report(int term, Entry log, boolean isProven, int version) {}

    /** versions has the highest known proof version of each voter. */
    record ProofFile(int term, Entry log, int[] versions) {}

    /** One process of a controller. */
    static final class Voter {
        int fenceTerm, leaderTerm;
        int[] versions = new int[5];
        boolean isJoined, isCaughtUp, isProven, isConfirmable, skipsLostVoter, isMarkerPending;
        Map<Integer, Report> reports = new HashMap<>();
        Map<Integer, Entry> acknowledgements = new HashMap<>();
    }

    final int voterCount = variant != Variant.design_rolling_reboots && drawBoolean(0.05) ? 1 : drawBoolean(0.5) ? 3 : 5;
    final int majority = voterCount / 2 + 1;
    final Voter[] voters = new Voter[voterCount];
    final Disk[] disks = new Disk[voterCount];
    final ProofFile[] files = new ProofFile[voterCount], otherHostFiles = new ProofFile[voterCount];
    boolean hasReturned;
    final boolean hasMoves = variant.name().contains("moves");
    final List<List<Disk>> snapshots = new ArrayList<>();
    Entry committed = Entry.EMPTY;
    int lastEntryId, highestLeaderTerm;
    boolean hasTermRegressed, isComplete;

    RollbackDetectionModel(long seed, Variant variant) {
        super(seed, variant);
        for (int i = 0; i < voterCount; i++) {
            voters[i] = new Voter();
            voters[i].isJoined = voters[i].isCaughtUp = voters[i].isProven = true;
            snapshots.add(new ArrayList<>());
            syncDisk(i, 0, Entry.EMPTY);
        }
    }

    void syncDisk(int i, int term, Entry log) {
        snapshots.get(i).add(disks[i] = new Disk(term, log));
        writeFile(i);
    }

    void writeFile(int i) {
        files[i] = voters[i].isProven || variant == Variant.proof_inherited_from_unproven_run
                ? new ProofFile(disks[i].term, disks[i].log, voters[i].versions.clone()) : null;
    }

    /** Voter i receives a status of voter j. */
    void mergeVersions(int i, int j) {
        Voter voter = voters[i];
        boolean isStale = voters[j].versions[i] > voter.versions[i] && variant != Variant.moves_without_versions;
        for (int k = 0; k < voterCount; k++) {
            voter.versions[k] = Math.max(voter.versions[k], voters[j].versions[k]);
        }
        if (isStale) voter.versions[i]++;
        if (isStale && !voter.isCaughtUp) voter.isProven = false;
        writeFile(i);
    }

    void restartVoter(int i) {
        boolean isRolling = variant == Variant.design_rolling_reboots;
        if (!isRolling || Arrays.stream(voters).allMatch(voter -> voter.isProven)) {
            if (drawBoolean(0.3)) files[i] = null;
            if (drawBoolean(0.4)) disks[i] = drawElement(snapshots.get(i));
        }
        if (hasMoves && !hasReturned && voterCount > 1 && drawBoolean(0.8) && (variant == Variant.limit_moves_to_crash_state
                || Arrays.stream(voters).allMatch(voter -> voter.isCaughtUp))) changeHost(i);
        startVoter(i);
    }

    void changeHost(int i) {
        ProofFile file = otherHostFiles[i]; otherHostFiles[i] = files[i]; files[i] = file;
    }

    /** Happens once, because the voters then leave their hosts together. */
    void returnToOtherHosts() {
        if (!hasMoves || hasReturned || !drawBoolean(0.1)) return;
        hasReturned = true;
        for (int i = 0; i < voterCount; i++) {
            changeHost(i);
            if (files[i] != null) disks[i] = new Disk(files[i].term, files[i].log);
            startVoter(i);
        }
    }

    void startVoter(int i) {
        boolean isRolling = variant == Variant.design_rolling_reboots;
        Voter voter = voters[i] = new Voter();
        voter.isProven = files[i] != null && disks[i].term >= files[i].term && disks[i].log.containsEntry(files[i].log);
        voter.isConfirmable = drawBoolean(0.7);
        voter.skipsLostVoter = !isRolling && drawBoolean(0.05);
        if (voter.isProven) voter.versions = files[i].versions.clone(); else files[i] = null;
    }

    /** R13: all peers of three, and three of five. Any majority may confirm a proof here, as if it had lost the run IDs. */
    int getRequiredReportCount(Voter voter) {
        return isConfirmed(voter) ? majority - 1 : Math.min(voterCount - 1, 3) - (voter.skipsLostVoter ? 1 : 0);
    }

    boolean isConfirmed(Voter voter) { return voter.isProven && voter.isConfirmable; }

    void collectReports(int i) {
        Voter voter = voters[i];
        for (int j = 0; j < voterCount; j++) {
            if (j == i || drawBoolean(0.25)) continue;
            mergeVersions(j, i); mergeVersions(i, j);
            if (disks[j].term < voter.fenceTerm) syncDisk(j, voter.fenceTerm, disks[j].log);
            voter.reports.put(j, new Report(disks[j].term, disks[j].log, voters[j].isProven, voters[j].versions[j]));
        }
        if (voter.isJoined || voter.reports.size() < getRequiredReportCount(voter)) return;
        voter.isJoined = voter.fenceTerm > 0;
        if (voter.isJoined) return;
        if (!voter.isProven && variant != Variant.moves_without_versions) voter.versions[i]++;
        voter.fenceTerm = 1 + voter.reports.values().stream().mapToInt(Report::term).reduce(disks[i].term, Math::max);
        syncDisk(i, voter.fenceTerm, disks[i].log);
        voter.reports.clear();
        voter.isJoined = isConfirmed(voter);
        if (drawBoolean(0.7)) collectReports(i);
    }

    long countCoveredReports(Voter voter, Entry log, boolean requiresProof) {
        return voter.reports.entrySet().stream()
                .filter(entry -> !requiresProof || entry.getValue().isProven && entry.getValue().version >= voter.versions[entry.getKey()])
                .map(Map.Entry::getValue)
                .filter(report -> report.log.getPosition() <= log.getPosition()
                        || requiresProof && variant == Variant.proven_reports_not_covered)
                .count();
    }

    void electLeader(int candidate) {
        Entry log = disks[candidate].log;
        int term = disks[candidate].term + 1;
        List<Integer> supporters = new ArrayList<>();
        boolean needsMarker = false;
        for (int i = 0; i < voterCount; i++) {
            Voter voter = voters[i];
            if (!voter.isJoined || i != candidate && drawBoolean(0.2) || disks[i].term >= term
                    || disks[i].log.getPosition() > log.getPosition()
                    || !voter.isCaughtUp && !isConfirmed(voter) && countCoveredReports(voter, log, false) < getRequiredReportCount(voter)) continue;
            supporters.add(i);
            needsMarker |= !voter.isProven && (i == candidate || variant != Variant.only_candidate_decides)
                    && countCoveredReports(voter, log, true) < (variant == Variant.one_proven_report_suffices ? 1 : majority);
        }
        if (supporters.size() < majority || !supporters.contains(candidate)) return;
        checkInvariant(!needsMarker || variant != Variant.design_rolling_reboots, "marker in a rolling reboot");
        countEvent(needsMarker ? "elections with a marker" : "elections without a marker");
        hasTermRegressed |= term <= highestLeaderTerm;
        highestLeaderTerm = Math.max(highestLeaderTerm, term);
        supporters.forEach(i -> syncDisk(i, term, disks[i].log));
        Voter leader = voters[candidate];
        leader.leaderTerm = term;
        leader.acknowledgements.clear();
        leader.isMarkerPending = needsMarker && variant == Variant.marker_after_opening_entry;
        appendEntry(candidate, needsMarker && !leader.isMarkerPending);
    }

    boolean isLeader(int i) { return voters[i].leaderTerm == disks[i].term && voters[i].leaderTerm > 0; }

    void appendEntry(int i, boolean isMarker) {
        Disk disk = disks[i];
        if (isLeader(i)) syncDisk(i, disk.term, new Entry(disk.log, ++lastEntryId, disk.term, disk.log.index + 1, isMarker));
    }

    void replicateLog(int i) {
        if (!isLeader(i)) return;
        Voter leader = voters[i];
        Disk disk = disks[i];
        List<Integer> reached = new ArrayList<>();
        for (int j = 0; j < voterCount; j++) {
            if (!voters[j].isJoined || disks[j].term > disk.term || j != i && drawBoolean(0.35)) continue;
            mergeVersions(i, j); mergeVersions(j, i);
            syncDisk(j, disk.term, disk.log);
            leader.acknowledgements.put(j, disk.log);
            reached.add(j);
        }
        if (leader.acknowledgements.values().stream().filter(entry -> entry == disk.log).count() < majority) return;
        commitEntry(disk.log);
        for (int j : reached) {
            if (drawBoolean(0.2)) continue;
            voters[j].isCaughtUp = voters[j].isProven = true;
            writeFile(j);
        }
        if (leader.isMarkerPending) appendEntry(i, true);
        leader.isMarkerPending = false;
    }

    void commitEntry(Entry entry) {
        boolean isOpeningEntry = entry.parent.term != entry.term && !entry.isMarker;
        if (isComplete || isOpeningEntry || entry.id < committed.id) return;
        if (!entry.containsEntry(committed)) {
            checkInvariant(entry.hasMarkerAfter(findCommonEntry(entry, committed)), "rollback without a marker");
            countEvent("detected rollbacks");
            // Raft itself is unsafe once terms have repeated. Only the brokers detect what follows.
            isComplete = hasTermRegressed;
        }
        committed = entry;
    }

    static Entry findCommonEntry(Entry first, Entry second) {
        return second.containsEntry(first) ? first : findCommonEntry(first.parent, second);
    }

    @Override
    void runSchedule() {
        runActions(random.nextInt(50, 400), voterCount, _ -> {},
                new Action(1, this::restartVoter),
                new Action(1, _ -> returnToOtherHosts()),
                new Action(4, this::collectReports),
                new Action(2, this::electLeader),
                new Action(4, i -> { if (!voters[i].isMarkerPending) appendEntry(i, false); replicateLog(i); }),
                new Action(4, this::replicateLog));
    }

    public static void main(String[] arguments) { runVariants(arguments, Variant.class, RollbackDetectionModel::new); }
}
