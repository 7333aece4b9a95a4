// Randomized model of the evidence rules with several stores: one partition, three brokers, two stores and two hosts for each.
//
// Usage: java ShardEvidenceModel.java SEED_COUNT [VARIANT ...]   (see RandomizedModel.java)
// Faults, all unlimited: process crashes (also between two stores' first syncs), reboots, host changes, and for each store
// by itself: emptying, restoring any snapshot, and being offline for a run. Also false declare-lost, stale metadata, delayed
// messages, moves between stores, and metadata rollbacks up to the last stable move.
// Invariants: every new leader holds each acknowledged prefix that an assigned store has held ever since it received it,
// unless its broker was declared lost. A move leaves two copies of each such prefix. R6 is atomic here.
import java.util.*;

public class ShardEvidenceModel extends RandomizedModel<ShardEvidenceModel.Variant> {
    enum Variant {
        design,
        proof_of_first_store, // shard 0's proof counts for all stores
        proof_of_any_store, // one proven store proves the broker's restart
        offline_store_is_not_awaited, // a recovery election treats an offline store like one that was declared lost
        offline_store_can_lead, // a proven member is elected although its store is offline, and begins on an empty log
        move_keeps_member, // the broker stays in the ISR when its shard changes
        move_without_epoch, // the leader keeps the progress that the old store has reported
        move_with_one_other_member,
        join_before_stable // the new store joins the ISR while a rollback can undo the move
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

    /** Immutable once published. isr holds an incarnation or NONE for each broker; provenSince is indexed by store. */
    static final class Metadata {
        Metadata parent;
        int version, epoch = 1, leader, leaderIncarnation, moveVersion;
        int[] isr = new int[3], incarnations = new int[3], stores = {0, 2, 4}, provenSince = new int[6];
        boolean[] isDeclaredLost = new boolean[3];
        boolean isStarted, isIsrInvalid;
    }

    record Disk(Log log, int run, int syncCount) {}

    record ProofFile(int run, int syncCount) {}

    record Report(int epoch, int incarnation, Log log) {}

    /** One process of a broker. Broker i has the stores 2i and 2i + 1, of which the second can be offline. */
    static final class Broker {
        int incarnation, requiredLength;
        Metadata view;
        boolean isLeading, hasOfflineStore;
        int[] pendingIsr;
        Map<List<Integer>, Integer> progress = new HashMap<>();
    }

    static final int NONE = -1;
    static final Disk EMPTY_DISK = new Disk(Log.EMPTY, NONE, 0);
    final Broker[] brokers = new Broker[3];
    final Disk[] disks = new Disk[6];
    final ProofFile[][] files = new ProofFile[6][2];
    final int[] hosts = new int[3];
    final Report[] reports = new Report[3];
    final List<List<Disk>> snapshots = new ArrayList<>();
    final List<Runnable> delayedMessages = new ArrayList<>();
    final Map<Log, Integer> holderMasks = new LinkedHashMap<>();
    final Set<Broker> declaredBrokers = new HashSet<>();
    Metadata metadata = new Metadata();
    int lastEpoch = 1, lastIncarnation, lastVersion, stableVersion, unstableStore = NONE;

    ShardEvidenceModel(long seed, Variant variant) {
        super(seed, variant);
        for (int i = 0; i < 3; i++) { brokers[i] = new Broker(); brokers[i].view = metadata; metadata.stores[i] += random.nextInt(2); }
        for (int store = 0; store < 6; store++) {
            snapshots.add(new ArrayList<>()); disks[store] = EMPTY_DISK;
            syncLog(store, Log.EMPTY); writeProofFile(store);
        }
    }

    Metadata appendMetadata() {
        Metadata old = metadata, next = metadata = new Metadata();
        next.parent = old; next.version = ++lastVersion; next.epoch = old.epoch; next.moveVersion = old.moveVersion;
        next.leader = old.leader; next.leaderIncarnation = old.leaderIncarnation; next.stores = old.stores.clone();
        next.isr = old.isr; next.incarnations = old.incarnations.clone(); next.provenSince = old.provenSince.clone();
        next.isDeclaredLost = old.isDeclaredLost.clone(); next.isStarted = old.isStarted; next.isIsrInvalid = old.isIsrInvalid;
        return next;
    }

    void sendMessage(Runnable handler) { if (drawBoolean(0.1)) delayedMessages.add(handler); else handler.run(); }

    /** Returns the store that the broker's own metadata names. */
    int getStore(int i) { return brokers[i].view.stores[i]; }

    boolean isOnline(int store) { return store % 2 == 0 || !brokers[store / 2].hasOfflineStore; }

    /** A store that a rollback can still unassign is a holder only of what it acknowledges as a recorded member. */
    boolean canHold(int store) {
        return metadata.stores[store / 2] == store && store != unstableStore && !declaredBrokers.contains(brokers[store / 2]);
    }

    void syncLog(int store, Log log) {
        disks[store] = new Disk(log, brokers[store / 2].incarnation, disks[store].syncCount + 1);
        snapshots.get(store).add(disks[store]);
        holderMasks.replaceAll((prefix, mask) -> {
            checkInvariant((mask >> store & 1) == 0 || log.startsWith(prefix), "acknowledged record truncated");
            return log.startsWith(prefix) && canHold(store) ? mask | 1 << store : mask;
        });
    }

    void writeProofFile(int store) { files[store][hosts[store / 2]] = new ProofFile(disks[store].run, disks[store].syncCount); }

    void removeHolder(int store, Log remainingLog) {
        holderMasks.replaceAll((prefix, mask) -> remainingLog.startsWith(prefix) ? mask : mask & ~(1 << store));
        holderMasks.values().removeIf(mask -> mask == 0);
    }

    void restartBroker(int i) {
        if (drawBoolean(0.15)) files[2 * i][hosts[i]] = files[2 * i + 1][hosts[i]] = null;
        if (drawBoolean(0.2)) hosts[i] ^= 1;
        Broker broker = brokers[i] = new Broker();
        broker.hasOfflineStore = drawBoolean(0.2);
        boolean[] isProven = new boolean[2];
        for (int store = 2 * i; store < 2 * i + 2; store++) {
            if (drawBoolean(0.3)) {
                List<Disk> history = snapshots.get(store);
                disks[store] = drawBoolean(0.15) ? EMPTY_DISK
                        : drawElement(history.subList(drawBoolean(0.3) ? Math.max(0, history.size() - 3) : 0, history.size()));
                removeHolder(store, disks[store].log);
            }
            ProofFile file = files[store][hosts[i]];
            isProven[store % 2] = isOnline(store) && file != null && disks[store].syncCount >= file.syncCount
                    && disks[store].run == file.run && file.run == metadata.incarnations[i];
        }
        if (variant == Variant.proof_of_first_store) isProven[1] = isProven[0];
        if (variant == Variant.proof_of_any_store) Arrays.fill(isProven, isProven[0] || isProven[1]);
        if (variant == Variant.offline_store_can_lead) isProven[1] |= broker.hasOfflineStore;
        broker.view = appendMetadata();
        metadata.incarnations[i] = broker.incarnation = ++lastIncarnation;
        metadata.isDeclaredLost[i] = false;
        for (int shard = 0; shard < 2; shard++) if (!isProven[shard]) metadata.provenSince[2 * i + shard] = broker.incarnation;
        for (int store : drawBoolean(0.5) ? List.of(2 * i, 2 * i + 1) : List.of(2 * i + 1, 2 * i)) {
            if (!isOnline(store)) continue;
            syncLog(store, disks[store].log);
            if (drawBoolean(0.05)) { restartBroker(i); return; }
            writeProofFile(store);
        }
    }

    void declareLost(int i) {
        appendMetadata().isDeclaredLost[i] = true;
        declaredBrokers.add(brokers[i]);
        removeHolder(2 * i, Log.EMPTY); removeHolder(2 * i + 1, Log.EMPTY);
    }

    /** One record removes the broker from the ISR, changes its store and begins an epoch. */
    void moveReplica(int i) {
        int source = metadata.stores[i], otherCount = 0, copyCount = 0;
        for (int other = 0; other < 3; other++) if (other != i && metadata.isr[other] == metadata.incarnations[other]) otherCount++;
        if (!metadata.isStarted || metadata.isIsrInvalid || metadata.leader == i || unstableStore != NONE || !isOnline(source ^ 1)
                || metadata.leaderIncarnation != metadata.incarnations[metadata.leader]
                || otherCount < (variant == Variant.move_with_one_other_member ? 1 : 2)) return;
        for (Log prefix : holderMasks.keySet()) for (int other = 0; other < 3; other++) {
            if (other != i && disks[metadata.stores[other]].log.startsWith(prefix)) copyCount++;
        }
        checkInvariant(copyCount == 2 * holderMasks.size(), "a move leaves one copy");
        countEvent("moves");
        appendMetadata().stores[i] = unstableStore = source ^ 1;
        metadata.moveVersion = metadata.version;
        if (variant != Variant.move_keeps_member) { metadata.isr = metadata.isr.clone(); metadata.isr[i] = NONE; }
        if (variant != Variant.move_without_epoch) { metadata.epoch = ++lastEpoch; metadata.isStarted = false; }
        removeHolder(source, Log.EMPTY);
    }

    void stabilizeMetadata() { stableVersion = metadata.moveVersion; unstableStore = NONE; }

    /** R12: a store deletes a log that stable metadata assigns to another store. */
    void deleteUnassignedLog(int i) {
        int store = getStore(i) ^ 1;
        if (isOnline(store) && !brokers[i].view.isIsrInvalid && brokers[i].view.moveVersion == stableVersion && unstableStore == NONE) {
            syncLog(store, Log.EMPTY); writeProofFile(store);
        }
    }

    void rollBackMetadata() {
        for (int count = random.nextInt(12); count > 0 && metadata.parent != null && metadata.parent.version >= stableVersion; count--) {
            metadata = metadata.parent;
        }
        if (metadata.moveVersion <= stableVersion) unstableStore = NONE;
        appendMetadata().isIsrInvalid = true;
        metadata.isDeclaredLost = new boolean[3];
        Arrays.fill(reports, null);
        if (metadata.leader == NONE) assignLeader(NONE, NONE);
    }

    void deliverMetadata(int i) {
        Broker broker = brokers[i];
        Metadata view = metadata;
        while (drawBoolean(0.1) && view.parent != null) view = view.parent;
        if (view.version <= broker.view.version) return;
        if (view.epoch != broker.view.epoch) { broker.isLeading = false; broker.progress.clear(); }
        // An invalid ISR replaces neither the ISR with which a leader commits nor its pending proposal.
        if (view.isIsrInvalid && view.epoch <= broker.view.epoch) return;
        broker.view = view; broker.pendingIsr = null;
        if (!isLeader(i) || !view.isStarted || view.isIsrInvalid || broker.isLeading) return;
        broker.isLeading = true;
        appendRecord(i);
        broker.requiredLength = disks[getStore(i)].log.length;
    }

    boolean isLeader(int i) {
        return brokers[i].view.leader == i && brokers[i].view.leaderIncarnation == brokers[i].incarnation && isOnline(getStore(i));
    }

    void appendRecord(int i) {
        int store = getStore(i);
        if (brokers[i].isLeading) { syncLog(store, new Log(disks[store].log, brokers[i].view.epoch)); writeProofFile(store); }
    }

    void fetchRecords(int i) {
        int leaderIndex = brokers[i].view.leader, epoch = brokers[i].view.epoch, incarnation = brokers[i].incarnation, store = getStore(i);
        if (leaderIndex == NONE || leaderIndex == i || brokers[i].view.isIsrInvalid || !isOnline(store)) return;
        Broker leader = brokers[leaderIndex];
        if (!leader.isLeading || leader.view.epoch != epoch) return;
        Log leaderLog = disks[getStore(leaderIndex)].log;
        Log log = leaderLog.getPrefix(disks[store].log.getCommonPrefix(leaderLog).length + random.nextInt(8));
        syncLog(store, log);
        if (drawBoolean(0.04)) { restartBroker(i); return; }
        writeProofFile(store);
        sendMessage(() -> {
            if (brokers[leaderIndex] != leader || !leader.isLeading || leader.view.epoch != epoch) return;
            leader.progress.merge(List.of(i, incarnation), log.length, Math::max);
            advanceHighWatermark(leaderIndex);
        });
    }

    void advanceHighWatermark(int leaderIndex) {
        Broker leader = brokers[leaderIndex];
        Log leaderLog = disks[getStore(leaderIndex)].log;
        int length = leaderLog.length, mask = 0;
        for (int[] isr : new int[][] {leader.view.isr, leader.pendingIsr}) for (int i = 0; isr != null && i < 3; i++) {
            if (i != leaderIndex && isr[i] != NONE) length = Math.min(length, leader.progress.getOrDefault(List.of(i, isr[i]), 0));
        }
        if (length < leader.requiredLength) return;
        leader.requiredLength = length;
        Log prefix = leaderLog.getPrefix(length);
        for (int store = 0; store < 6; store++) {
            boolean isUnstableMember = store == unstableStore && leader.view.moveVersion == metadata.moveVersion
                    && leader.view.isr[store / 2] != NONE && !declaredBrokers.contains(brokers[store / 2]);
            if (disks[store].log.startsWith(prefix) && (canHold(store) || isUnstableMember)) mask |= 1 << store;
        }
        if (mask == 0) return;
        for (Log other : holderMasks.keySet()) checkInvariant(other.startsWith(prefix) || prefix.startsWith(other), "offset acknowledged twice");
        if (holderMasks.put(prefix, mask) == null) countEvent("commits");
    }

    void proposeIsr(int leaderIndex) {
        Broker leader = brokers[leaderIndex];
        Metadata view = leader.view;
        if (!isLeader(leaderIndex) || leader.pendingIsr != null || view.isIsrInvalid) return;
        int[] isr = view.isr.clone();
        for (int i = 0; i < 3 && leader.isLeading; i++) {
            if (leader.progress.getOrDefault(List.of(i, view.incarnations[i]), 0) >= leader.requiredLength) isr[i] = view.incarnations[i];
        }
        if (drawBoolean(0.3)) isr[random.nextInt(3)] = NONE;
        isr[leaderIndex] = leader.incarnation;
        if (Arrays.stream(isr).filter(member -> member != NONE).count() < 2) return;
        leader.pendingIsr = isr;
        // Any metadata record fails the compare-and-set, so a leader may drop its proposal with each new view.
        sendMessage(() -> {
            if (metadata != view) return;
            boolean isPremature = unstableStore != NONE && isr[unstableStore / 2] != NONE && view.isr[unstableStore / 2] == NONE;
            appendMetadata();
            if (!isPremature || variant == Variant.join_before_stable) { metadata.isr = isr; metadata.isStarted = true; }
        });
    }

    void assignLeader(int i, int incarnation) {
        appendMetadata().epoch = ++lastEpoch;
        metadata.leader = i; metadata.leaderIncarnation = incarnation; metadata.isStarted = false;
        if (i == NONE || brokers[i].incarnation != incarnation) return;
        Log log = isOnline(metadata.stores[i]) ? disks[metadata.stores[i]].log : Log.EMPTY;
        for (Log prefix : holderMasks.keySet()) checkInvariant(log.startsWith(prefix), "leader lacks an acknowledged record");
    }

    void electLeader(int candidate) {
        if (!metadata.isIsrInvalid && !metadata.isDeclaredLost[candidate]
                && metadata.isr[candidate] >= metadata.provenSince[metadata.stores[candidate]]) {
            countEvent(metadata.isr[candidate] == metadata.incarnations[candidate] ? "clean elections" : "elections by proof");
            assignLeader(candidate, metadata.incarnations[candidate]);
            return;
        }
        if (metadata.leader != NONE) assignLeader(NONE, NONE);
        int best = NONE, answerCount = 0;
        for (int i = 0; i < 3; i++) {
            if (drawBoolean(0.75)) {
                deliverMetadata(i);
                if (isOnline(getStore(i))) reports[i] = new Report(brokers[i].view.epoch, brokers[i].incarnation, disks[getStore(i)].log);
            }
            Report report = reports[i];
            if (metadata.isDeclaredLost[i] || variant == Variant.offline_store_is_not_awaited && !isOnline(metadata.stores[i])) {
                answerCount++;
                continue;
            }
            if (report == null || report.epoch != metadata.epoch) continue;
            if (brokers[i].incarnation != metadata.incarnations[i]) restartBroker(i);
            if (report.incarnation != metadata.incarnations[i]) continue;
            answerCount++;
            if (best == NONE || report.log.getPosition() > reports[best].log.getPosition()) best = i;
        }
        if (best == NONE || answerCount < 3) return;
        countEvent("elections by reports");
        assignLeader(best, reports[best].incarnation);
        // The members of an invalid ISR stay recorded, but are dead and unproven.
        if (metadata.isIsrInvalid) metadata.isr = Arrays.stream(metadata.isr).map(member -> member == NONE ? NONE : NONE - 1).toArray();
        metadata.isIsrInvalid = false;
    }

    void updateIsr() {
        int i = metadata.leader;
        if (i != NONE) { deliverMetadata(i); proposeIsr(i); deliverMetadata(i); }
    }

    @Override
    void runSchedule() {
        runActions(random.nextInt(30, 250), 3, _ -> {},
                new Action(2, this::deliverMetadata),
                new Action(4, this::fetchRecords),
                new Action(8, i -> { deliverMetadata(i); fetchRecords(i); }),
                new Action(6, this::appendRecord),
                new Action(5, _ -> updateIsr()),
                new Action(1, this::electLeader),
                new Action(2, i -> { electLeader(i); updateIsr(); }),
                new Action(1.5, this::restartBroker),
                new Action(0.15, this::declareLost),
                new Action(2, this::moveReplica),
                new Action(1, _ -> stabilizeMetadata()),
                new Action(1, this::deleteUnassignedLog),
                new Action(drawBoolean(0.5) ? 0.7 : 0, _ -> rollBackMetadata()),
                new Action(2, _ -> { if (!delayedMessages.isEmpty()) delayedMessages.remove(random.nextInt(delayedMessages.size())).run(); }));
    }

    public static void main(String[] arguments) { runVariants(arguments, Variant.class, ShardEvidenceModel::new); }
}
