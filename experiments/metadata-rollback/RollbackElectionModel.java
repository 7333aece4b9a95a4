// Randomized model of proofs and of elections after a metadata rollback: one partition, three brokers, two hosts for each.
//
// Usage: java RollbackElectionModel.java SEED_COUNT [VARIANT ...]   (see RandomizedModel.java)
// Faults, all unlimited: process crashes (also between fsync and the proof file's write), reboots, host changes, empty
// disks, restores of any snapshot, false declare-lost, stale metadata, delayed messages, and metadata rollbacks.
// Invariant: every new leader holds each acknowledged prefix that a replica has held ever since it received it,
// unless that replica was declared lost. A prefix includes its epoch start entries. R6 is atomic here.
// Epochs continue from the rolled-back metadata. A broker whose image is not an ancestor of the metadata is not served.
import java.util.*;

public class RollbackElectionModel extends RandomizedModel<RollbackElectionModel.Variant> {
    enum Variant {
        design,
        design_lost_images, // a broker can lose its image, and so pass the check of descent with epochs of a lost branch
        proof_without_last_run, // the controller accepts any matching file
        proof_not_inherited, // a proven restart makes up for an earlier unproven one
        proof_without_run_on_disk, // only the sync counts of file and disk are compared
        acknowledge_before_file,
        two_reports, // two reports of ISR members suffice
        declaration_survives_rollback,
        restarted_broker_confirms, // a new process confirms the ISR, like one that ran throughout
        isr_changes_while_unconfirmed,
        election_while_unconfirmed,
        live_members_stay_valid, // only the member that failed to confirm becomes invalid
        lost_images_epoch_not_raised, // the election does not exceed the reported epochs
        lost_images_no_epoch_skip, // nor those that a replica which was declared lost may hold
        lost_images_lost_branch_restored, // a disk of the lost branch is restored later, and its WAL names no activation
        design_wal_stamps, // any disk returns, with or without its image, and no epoch is skipped; the WAL names its activation
        wal_stamps_numbers_only, // activations are compared by their number, not by their ID
        wal_stamps_abandoned_disk_admitted // as after the halt and recovery that it would otherwise cause
    }

    /** A log, identified by its last entry. */
    static final class Log {
        static final Log EMPTY = new Log(null, 0);
        final Log parent;
        final int epoch, length;

        Log(Log parent, int epoch) { this.parent = parent; this.epoch = epoch; length = parent == null ? 0 : parent.length + 1; }

        int getPosition() { return epoch * 1000 + length; }

        Log getPrefix(int prefixLength) { return length <= prefixLength ? this : parent.getPrefix(prefixLength); }

        boolean startsWith(Log prefix) { return getPrefix(prefix.length) == prefix; }

        Log getCommonPrefix(Log other) { return other.startsWith(this) ? this : parent.getCommonPrefix(other); }
    }

    /** Immutable once published. isr holds an incarnation or NONE for each broker. */
    static final class Metadata {
        Metadata parent;
        int version, epoch = 1, leader, leaderIncarnation;
        int[] isr = new int[3], incarnations = new int[3], provenSince = new int[3];
        boolean[] isDeclaredLost = new boolean[3], isUnconfirmed = new boolean[3];
        boolean isStarted;
        Metadata activation = this;
        int activationNumber;
        Metadata[] acceptances = {this, this, this};

        boolean descendsFrom(Metadata other) { return other == null || this == other || parent != null && parent.descendsFrom(other); }
    }

    record Disk(Log log, int run, int syncCount, Metadata image) {}

    record ProofFile(int run, int syncCount) {}

    record Report(int epoch, int incarnation, Log log) {}

    /** One process of a broker. */
    static final class Broker {
        int incarnation, requiredLength;
        Metadata view;
        boolean isLeading, isRefused;
        int[] pendingIsr;
        Map<List<Integer>, Integer> progress = new HashMap<>();
    }

    static final int NONE = -1, INVALID = -2, EPOCH_SKIP = 1000;
    static final Disk EMPTY_DISK = new Disk(Log.EMPTY, NONE, 0, null);
    final Broker[] brokers = new Broker[3];
    final Disk[] disks = new Disk[3];
    final ProofFile[][] files = new ProofFile[3][2];
    final int[] hosts = new int[3];
    final Report[] reports = new Report[3];
    final List<List<Disk>> snapshots = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    final List<Runnable> delayedMessages = new ArrayList<>();
    final Map<Log, Integer> holderMasks = new LinkedHashMap<>();
    final Set<Broker> declaredBrokers = new HashSet<>();
    Metadata metadata = new Metadata();
    final boolean losesImages = variant.name().contains("lost_images");
    final boolean hasWalStamps = variant.name().contains("wal_stamps");
    int lastIncarnation, lastVersion, rollbackCount;

    RollbackElectionModel(long seed, Variant variant) {
        super(seed, variant);
        for (int i = 0; i < 3; i++) {
            brokers[i] = new Broker(); brokers[i].view = metadata; disks[i] = EMPTY_DISK;
            syncLog(i, Log.EMPTY); writeProofFile(i);
        }
    }

    Metadata appendMetadata() {
        Metadata old = metadata, next = metadata = new Metadata();
        next.parent = old; next.version = ++lastVersion; next.epoch = old.epoch;
        next.leader = old.leader; next.leaderIncarnation = old.leaderIncarnation;
        next.isr = old.isr; next.incarnations = old.incarnations.clone(); next.provenSince = old.provenSince.clone();
        next.isDeclaredLost = old.isDeclaredLost.clone(); next.isStarted = old.isStarted;
        next.isUnconfirmed = old.isUnconfirmed.clone();
        next.activation = old.activation; next.activationNumber = old.activationNumber; next.acceptances = old.acceptances.clone();
        return next;
    }

    void sendMessage(Runnable handler) { if (drawBoolean(0.1)) delayedMessages.add(handler); else handler.run(); }

    void syncLog(int i, Log log) {
        disks[i] = new Disk(log, brokers[i].incarnation, disks[i].syncCount + 1, brokers[i].view);
        snapshots.get(i).add(disks[i]);
        holderMasks.replaceAll((prefix, mask) -> {
            checkInvariant((mask >> i & 1) == 0 || log.startsWith(prefix), "acknowledged record truncated");
            return log.startsWith(prefix) && !isDeclaredIncarnation(i) ? mask | 1 << i : mask;
        });
    }

    boolean isDeclaredIncarnation(int i) { return declaredBrokers.contains(brokers[i]); }

    void writeProofFile(int i) { files[i][hosts[i]] = new ProofFile(disks[i].run, disks[i].syncCount); }

    void removeHolder(int i, Log remainingLog) {
        holderMasks.replaceAll((prefix, mask) -> remainingLog.startsWith(prefix) ? mask : mask & ~(1 << i));
        holderMasks.values().removeIf(mask -> mask == 0);
    }

    void restartBroker(int i) {
        if (drawBoolean(0.15)) files[i][hosts[i]] = null;
        if (drawBoolean(0.3)) hosts[i] ^= 1;
        if (drawBoolean(0.4)) {
            List<Disk> history = snapshots.get(i);
            disks[i] = drawBoolean(0.15) ? EMPTY_DISK
                    : drawElement(history.subList(drawBoolean(0.3) ? Math.max(0, history.size() - 3) : 0, history.size()));
            removeHolder(i, disks[i].log);
        }
        if (losesImages && drawBoolean(0.3)) disks[i] = new Disk(disks[i].log, disks[i].run, disks[i].syncCount, null);
        boolean isAbandoned = hasWalStamps && !metadata.descendsFrom(disks[i].image)
                && (variant == Variant.wal_stamps_numbers_only ? disks[i].image.activationNumber < metadata.acceptances[i].activationNumber
                        : !disks[i].image.descendsFrom(metadata.acceptances[i]));
        if (isAbandoned) countEvent("abandoned disks");
        // With stamps, the field image stands for the WAL's record, which is never lost.
        // A halt leads to a recovery, which admits the disk. Only the case that elections have not waited for it is followed up.
        boolean isAdmitted = isAbandoned ? variant == Variant.wal_stamps_abandoned_disk_admitted
                : hasWalStamps && metadata.acceptances[i] == metadata.activation;
        if (!metadata.descendsFrom(disks[i].image) && !isAdmitted) {
            brokers[i].isRefused = true; brokers[i].isLeading = false;
            return;
        }
        if (variant == Variant.restarted_broker_confirms) appendMetadata().isUnconfirmed[i] = false;
        failBroker(i);
        ProofFile file = files[i][hosts[i]];
        boolean isProven = file != null && disks[i].syncCount >= file.syncCount
                && (disks[i].run == file.run || variant == Variant.proof_without_run_on_disk)
                && (file.run == metadata.incarnations[i] || variant == Variant.proof_without_last_run);
        Broker broker = brokers[i] = new Broker();
        broker.view = appendMetadata();
        metadata.incarnations[i] = broker.incarnation = ++lastIncarnation;
        if (!isProven) metadata.provenSince[i] = broker.incarnation;
        else if (variant == Variant.proof_not_inherited) metadata.provenSince[i] = 0;
        metadata.isDeclaredLost[i] = false;
        metadata.acceptances[i] = metadata.activation;
        syncLog(i, disks[i].log);
        if (drawBoolean(0.05)) restartBroker(i); else writeProofFile(i);
    }

    void declareLost(int i) {
        failBroker(i);
        appendMetadata().isDeclaredLost[i] = true;
        metadata.acceptances[i] = metadata.activation;
        declaredBrokers.add(brokers[i]);
        removeHolder(i, Log.EMPTY);
    }

    /** Also restores some brokers to a time before the lost metadata, so that they do not refuse the rollback. */
    void rollBackMetadata() {
        if (losesImages && rollbackCount++ > 0) return;
        for (int count = random.nextInt(30); count > 0 && metadata.parent != null; count--) metadata = metadata.parent;
        Arrays.fill(appendMetadata().isUnconfirmed, true);
        metadata.activation = metadata; metadata.activationNumber++;
        if (variant != Variant.declaration_survives_rollback) metadata.isDeclaredLost = new boolean[3];
        Arrays.fill(reports, null);
        for (int i = 0; i < 3; i++) {
            List<Disk> candidates = snapshots.get(i).stream().filter(disk -> metadata.descendsFrom(disk.image)).toList();
            if (losesImages && variant != Variant.lost_images_lost_branch_restored) snapshots.get(i).retainAll(candidates);
            if (drawBoolean(0.5)) continue;
            disks[i] = candidates.getLast();
            removeHolder(i, disks[i].log);
            restartBroker(i);
        }
    }

    void confirmBroker(int i) {
        Broker broker = brokers[i];
        if (metadata.isUnconfirmed[i] && isServed(i) && broker.incarnation == metadata.incarnations[i]) {
            appendMetadata().isUnconfirmed[i] = false;
            metadata.acceptances[i] = metadata.activation;
            countEvent("confirmations");
        }
    }

    boolean isServed(int i) { return !brokers[i].isRefused && metadata.descendsFrom(brokers[i].view); }

    /** The registered incarnation has failed or is being replaced. */
    void failBroker(int i) {
        if (!metadata.isUnconfirmed[i]) return;
        if (metadata.isr[i] == NONE) appendMetadata(); else {
            assignLeader(NONE, NONE, metadata.epoch);
            metadata.isr = metadata.isr.clone();
            for (int j = 0; j < 3; j++) {
                if (metadata.isr[j] != NONE && (j == i || variant != Variant.live_members_stay_valid)) metadata.isr[j] = INVALID;
            }
        }
        metadata.isUnconfirmed[i] = false;
    }

    boolean hasUnconfirmedMember() {
        for (int i = 0; i < 3; i++) if (metadata.isUnconfirmed[i] && metadata.isr[i] != NONE) return true;
        return false;
    }

    void deliverMetadata(int i) {
        Broker broker = brokers[i];
        Metadata view = metadata;
        while (drawBoolean(0.1) && view.parent != null) view = view.parent;
        if (broker.isRefused || view == broker.view || !view.descendsFrom(broker.view)) return;
        if (view.epoch != broker.view.epoch) { broker.isLeading = false; broker.progress.clear(); }
        broker.view = view; broker.pendingIsr = null;
        if (!isLeader(i) || !view.isStarted || broker.isLeading) return;
        broker.isLeading = true;
        appendRecord(i);
        broker.requiredLength = disks[i].log.length;
    }

    boolean isLeader(int i) { return brokers[i].view.leader == i && brokers[i].view.leaderIncarnation == brokers[i].incarnation; }

    void appendRecord(int i) {
        if (brokers[i].isLeading) { syncLog(i, new Log(disks[i].log, brokers[i].view.epoch)); writeProofFile(i); }
    }

    void fetchRecords(int i) {
        int leaderIndex = brokers[i].view.leader, epoch = brokers[i].view.epoch, incarnation = brokers[i].incarnation;
        if (leaderIndex == NONE || leaderIndex == i) return;
        // R6: a leader refuses a follower with a higher epoch.
        if (brokers[i].isRefused || disks[i].log.epoch > epoch) return;
        Broker leader = brokers[leaderIndex];
        if (!leader.isLeading || leader.view.epoch != epoch || leader.incarnation != brokers[i].view.leaderIncarnation) return;
        Log leaderLog = disks[leaderIndex].log;
        Log log = leaderLog.getPrefix(disks[i].log.getCommonPrefix(leaderLog).length + random.nextInt(8));
        syncLog(i, log);
        boolean crashesBeforeFile = drawBoolean(0.04);
        if (!crashesBeforeFile) writeProofFile(i);
        if (!crashesBeforeFile || variant == Variant.acknowledge_before_file) sendMessage(() -> {
            if (brokers[leaderIndex] != leader || !leader.isLeading || leader.view.epoch != epoch) return;
            leader.progress.merge(List.of(i, incarnation), log.length, Math::max);
            advanceHighWatermark(leaderIndex);
        });
        if (crashesBeforeFile) restartBroker(i);
    }

    void advanceHighWatermark(int leaderIndex) {
        Broker leader = brokers[leaderIndex];
        int length = disks[leaderIndex].log.length, mask = 0;
        for (int[] isr : new int[][] {leader.view.isr, leader.pendingIsr}) for (int i = 0; isr != null && i < 3; i++) {
            if (i != leaderIndex && isr[i] != NONE) length = Math.min(length, leader.progress.getOrDefault(List.of(i, isr[i]), 0));
        }
        if (length < leader.requiredLength) return;
        leader.requiredLength = length;
        Log prefix = disks[leaderIndex].log.getPrefix(length);
        for (int i = 0; i < 3; i++) if (disks[i].log.startsWith(prefix) && !isDeclaredIncarnation(i)) mask |= 1 << i;
        if (mask == 0) return;
        for (Log other : holderMasks.keySet()) checkInvariant(other.startsWith(prefix) || prefix.startsWith(other), "offset acknowledged twice");
        if (holderMasks.put(prefix, mask) == null) countEvent("commits");
    }

    void proposeIsr(int leaderIndex) {
        Broker leader = brokers[leaderIndex];
        Metadata view = leader.view;
        if (!isLeader(leaderIndex) || leader.pendingIsr != null || leader.isRefused) return;
        int[] isr = view.isr.clone();
        for (int i = 0; i < 3 && leader.isLeading; i++) {
            if (leader.progress.getOrDefault(List.of(i, view.incarnations[i]), 0) >= leader.requiredLength) isr[i] = view.incarnations[i];
        }
        if (drawBoolean(0.5)) isr[random.nextInt(3)] = NONE;
        isr[leaderIndex] = leader.incarnation;
        if (Arrays.stream(isr).filter(member -> member != NONE).count() < 2) return;
        leader.pendingIsr = isr;
        // Any metadata record fails the compare-and-set, so a leader may drop its proposal with each new view.
        sendMessage(() -> {
            if (metadata != view || hasUnconfirmedMember() && variant != Variant.isr_changes_while_unconfirmed) return;
            appendMetadata().isr = isr; metadata.isStarted = true;
        });
    }

    void assignLeader(int i, int incarnation, int previousEpoch) {
        appendMetadata().epoch = previousEpoch + 1;
        metadata.leader = i; metadata.leaderIncarnation = incarnation; metadata.isStarted = false;
        if (i == NONE || brokers[i].isRefused || brokers[i].incarnation != incarnation) return;
        for (Log prefix : holderMasks.keySet()) checkInvariant(disks[i].log.startsWith(prefix), "leader lacks an acknowledged record");
    }

    void electLeader(int candidate) {
        if (hasUnconfirmedMember() && variant != Variant.election_while_unconfirmed) return;
        if (!metadata.isDeclaredLost[candidate] && metadata.isr[candidate] >= metadata.provenSince[candidate]) {
            countEvent(metadata.isr[candidate] == metadata.incarnations[candidate] ? "clean elections" : "elections by proof");
            assignLeader(candidate, metadata.incarnations[candidate], metadata.epoch);
            return;
        }
        if (metadata.leader != NONE) assignLeader(NONE, NONE, metadata.epoch);
        int best = NONE, answerCount = 0, credibleCount = 0, epochSkip = 0;
        for (int i = 0; i < 3; i++) {
            if (drawBoolean(0.75) && isServed(i)) {
                deliverMetadata(i);
                reports[i] = new Report(brokers[i].view.epoch, brokers[i].incarnation, disks[i].log);
            }
            Report report = reports[i];
            if (metadata.isDeclaredLost[i]) { answerCount++; epochSkip = EPOCH_SKIP; continue; }
            if (report == null || report.epoch != metadata.epoch) continue;
            if (brokers[i].isRefused || report.incarnation != metadata.incarnations[i]) continue;
            answerCount++;
            if (metadata.isr[i] != NONE && report.log != Log.EMPTY) credibleCount++;
            if (best == NONE || report.log.getPosition() > reports[best].log.getPosition()) best = i;
        }
        if (best == NONE || answerCount < 3 && !(variant == Variant.two_reports && credibleCount >= 2)) return;
        countEvent("elections by reports");
        int epoch = metadata.epoch;
        if (Arrays.stream(metadata.isr).allMatch(member -> member < 0)) {
            if (variant != Variant.lost_images_epoch_not_raised) epoch = Math.max(epoch, reports[best].log.epoch);
            if (variant != Variant.lost_images_no_epoch_skip && !hasWalStamps) epoch += epochSkip;
        }
        assignLeader(best, reports[best].incarnation, epoch);
    }

    void updateIsr() {
        int i = metadata.leader;
        if (i != NONE) { deliverMetadata(i); proposeIsr(i); deliverMetadata(i); }
    }

    /** Lets two replicas or all three make progress, which single steps seldom do. */
    void commitRecords(int skippedIndex) {
        for (int round = 0; round < 3 && metadata.leader != NONE; round++) {
            updateIsr();
            appendRecord(metadata.leader);
            for (int i = 0; i < 3; i++) if (i != skippedIndex) { deliverMetadata(i); fetchRecords(i); }
        }
    }

    @Override
    void runSchedule() {
        double rollbackWeight = drawBoolean(0.7) ? 0.7 : 0;
        runActions(random.nextInt(30, 200), 3, _ -> {},
                new Action(2, this::deliverMetadata),
                new Action(4, this::fetchRecords),
                new Action(6, i -> { deliverMetadata(i); fetchRecords(i); }),
                new Action(6, this::appendRecord),
                new Action(4, _ -> updateIsr()),
                new Action(1, this::electLeader),
                new Action(2, i -> { electLeader(i); updateIsr(); }),
                new Action(2, i -> commitRecords(drawBoolean(0.5) ? i : NONE)),
                new Action(2, this::restartBroker),
                new Action(0.15, this::declareLost),
                new Action(rollbackWeight, _ -> rollBackMetadata()),
                new Action(3, this::confirmBroker),
                new Action(0.5, this::failBroker),
                new Action(2, _ -> { if (!delayedMessages.isEmpty()) delayedMessages.remove(random.nextInt(delayedMessages.size())).run(); }));
    }

    public static void main(String[] arguments) { runVariants(arguments, Variant.class, RollbackElectionModel::new); }
}
