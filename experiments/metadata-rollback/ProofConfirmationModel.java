// Randomized model of R13 with proof files, run IDs and two hosts for each of three or five controllers.
//
// Usage: java ProofConfirmationModel.java SEED_COUNT [VARIANT ...]   (see RandomizedModel.java)
// A disk is faulty from its restore or loss until its node has caught up. Unless a variant says otherwise, R13's limit
// applies: one faulty disk, and a second, empty one among five voters.
// A crash between fsync and the file's write sends no response, so it equals a lost request or response.
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

public class ProofConfirmationModel extends RandomizedModel<ProofConfirmationModel.Variant> {
    enum Variant {
        design,
        design_two_run_ids, // only two run IDs of each voter are kept instead of 16, so that pruning is frequent
        proof_without_peers, // a matching file suffices
        respond_before_file,
        one_confirmation, // one peer confirms the proof, also among five voters
        empty_disk_confirms,
        run_ids_not_copied, // a starting node does not adopt the run IDs of other nodes
        keep_superseded_reports, // a report counts although its sender has begun a later run
        two_run_ids_without_new_id, // a run keeps its ID although a peer knows a higher one
        limit_two_old_disks
    }

    enum Role { STARTING, FOLLOWER, PRE_CANDIDATE, CANDIDATE, LEADER }

    enum Fault { NONE, OLD, EMPTY }

    /** A log, identified by its last entry. */
    record Log(Log parent, int term, int length, int voterMask) {
        static final Log EMPTY = new Log(null, 0, 0, 7);

        int getVoterCount() { return Integer.bitCount(voterMask); }

        boolean hasVoter(int index) { return (voterMask >> index & 1) == 1; }

        int getPosition() { return term * 1000 + length; }

        Log getPrefix(int prefixLength) { return length <= prefixLength ? this : parent.getPrefix(prefixLength); }

        boolean startsWith(Log prefix) { return getPrefix(prefix.length) == prefix; }
    }

    record Disk(int term, Log log, boolean isEmptyDisk, RunIds runIds) {}

    record Report(Disk disk, int position, boolean isCaughtUp) {}

    static final int NO_VOTE = -1, ABSTAINED = -2;
    static final Disk EMPTY_DISK = new Disk(0, Log.EMPTY, true, RunIds.EMPTY);

    /** The highest run IDs of each voter, in descending order. An ID has a sequence number above 32 random bits. */
    record RunIds(List<List<Long>> lists) {
        static final RunIds EMPTY = new RunIds(Collections.nCopies(5, List.of()));

        long getHighestId(int index) { return lists.get(index).isEmpty() ? 0 : lists.get(index).getFirst(); }

        List<Long> mergeList(int index, List<Long> ids) {
            if (lists.get(index).containsAll(ids)) return lists.get(index);
            return Stream.concat(lists.get(index).stream(), ids.stream()).distinct().sorted(Comparator.reverseOrder())
                    .limit(maxRunCount).toList();
        }

        RunIds mergeIds(IntFunction<List<Long>> source) {
            return new RunIds(IntStream.range(0, 5).mapToObj(i -> mergeList(i, source.apply(i))).toList());
        }

        boolean lacksRun(int index, RunIds other) { return !mergeList(index, other.lists.get(index)).equals(lists.get(index)); }
    }

    /** joinedProcessId is for the invariant only: the last process that joined with this file. */
    record ProofFile(Disk disk, long caughtUpRunId, int joinedProcessId) {}

    static int maxRunCount;

    /** One process of a controller. */
    class Node {
        int index, processId, term, votedFor = ABSTAINED, fenceTerm, commitLength, joinedProcessId;
        int[] peerProcessIds = new int[5], responseLengths;
        RunIds runIds;
        long runId, caughtUpRunId;
        boolean isEmptyDisk, isCaughtUp, isDead, isConfirmedByMajority;
        Report[] reports = new Report[5];
        Role role = Role.STARTING;
        Log log;
        Disk diskBeforeAppend;

        Node(int index, int processId, Disk disk, ProofFile file) {
            this.index = index;
            this.processId = processId;
            term = disk.term; log = disk.log; isEmptyDisk = disk.isEmptyDisk; runIds = disk.runIds;
            if (file != null && term >= file.disk.term && log.startsWith(file.disk.log) && !file.disk.runIds.lacksRun(index, runIds)) {
                runIds = runIds.mergeIds(file.disk.runIds.lists::get);
                caughtUpRunId = file.caughtUpRunId; joinedProcessId = file.joinedProcessId;
            }
            beginRun();
        }

        Disk getDisk() { return new Disk(term, log, isEmptyDisk, runIds); }

        void beginRun() {
            runId = (runIds.getHighestId(index) >> 32) + 1 << 32 | random.nextLong(1L << 32);
            runIds = runIds.mergeIds(i -> i == index ? List.of(runId) : List.of());
        }

        void mergeRunIds(RunIds other) {
            boolean hasLaterRun = other.getHighestId(index) > runIds.getHighestId(index), isStarting = role == Role.STARTING;
            if (hasLaterRun || isStarting && runIds.lacksRun(index, other)) caughtUpRunId = 0;
            runIds = runIds.mergeIds(other.lists::get);
            if (hasLaterRun && isStarting && variant != Variant.two_run_ids_without_new_id) beginRun();
        }

        boolean isProofConfirmed() { return isConfirmedByMajority && runIds.lists.get(index).contains(caughtUpRunId); }

        boolean isReportCurrent(int peerIndex) {
            RunIds reported = reports[peerIndex].disk.runIds;
            return (reported.lists.get(index).contains(runId) || variant == Variant.two_run_ids_without_new_id)
                    && (!reported.lacksRun(peerIndex, runIds) || variant == Variant.keep_superseded_reports);
        }

        void setRole(Role newRole) { role = newRole; responseLengths = new int[5]; }

        void raiseTerm(int newTerm) {
            if (newTerm <= term) return;
            term = newTerm; votedFor = NO_VOTE;
            if (role != Role.STARTING) role = Role.FOLLOWER;
        }
    }

    final ProofFile[][] files = new ProofFile[5][2];
    final int[] lastJoinedProcessIds = new int[5];
    final int[] hosts = new int[5];
    final Node[] nodes = new Node[5];
    final Fault[] faults = new Fault[5];
    final List<Disk[]> snapshots = new ArrayList<>();
    final List<Runnable> delayedMessages = new ArrayList<>();
    final BitSet leaderTerms = new BitSet();
    Log committed;
    double delayRate, lossRate;
    int isolatedIndex, receiverMask, lastResponderIndex, faultLimit = 1;

    ProofConfirmationModel(long seed, Variant variant) {
        super(seed, variant);
        maxRunCount = variant.name().contains("two_run_ids") ? 2 : 16;
        committed = new Log(Log.EMPTY, 0, 1, random.nextInt(3) == 0 ? 7 : 31);
        for (int i = 0; i < 5; i++) {
            Node node = nodes[i] = new Node(i, 0, EMPTY_DISK, null);
            if (!committed.hasVoter(i)) continue;
            node.log = committed; node.role = Role.FOLLOWER; applyEntries(node, committed);
        }
        for (Node node : nodes) for (Node peer : nodes) node.mergeRunIds(peer.runIds);
        snapshotDisks();
        delayRate = 0.07 * random.nextInt(3); lossRate = random.nextDouble(0.35); isolatedIndex = random.nextInt(5);
    }

    /** A message reaches only the addressed process, and never after one from the sender's next process. */
    void sendMessage(Node sender, Node receiver, Runnable handler) {
        Runnable delivery = () -> {
            if (nodes[receiver.index] != receiver || sender.processId < receiver.peerProcessIds[sender.index]) return;
            receiver.peerProcessIds[sender.index] = sender.processId;
            handler.run();
        };
        if (random.nextDouble() < delayRate) delayedMessages.add(delivery); else delivery.run();
    }

    void broadcastMessage(Node sender, Consumer<Node> handler) {
        visitNodes(peer -> {
            double rate = sender.index == isolatedIndex ? 0.65 : peer.index == isolatedIndex ? 0.95 : lossRate;
            boolean isReached = receiverMask == 0 ? random.nextDouble() >= rate : (receiverMask >> peer.index & 1) == 1;
            if (peer != sender && !peer.isDead && isReached) sendMessage(sender, peer, () -> handler.accept(peer));
        });
    }

    void visitNodes(Consumer<Node> action) {
        for (int i = 0, first = random.nextInt(5), step = random.nextInt(1, 5); i < 5; i++) {
            action.accept(nodes[(first + i * step) % 5]);
        }
    }

    int getNamedVoters(Node node) {
        int voterMask = node.log.voterMask;
        for (Report report : node.reports) {
            if (report != null) voterMask |= report.disk.log.voterMask;
        }
        return voterMask;
    }

    /** Returns whether the node's reports at or below maxPosition are a sufficient set. */
    boolean hasSufficientReports(Node node, int maxPosition) {
        int voterMask = getNamedVoters(node), missingCount = 0, credibleCount = 0;
        for (int i = 0; i < 5; i++) {
            if ((voterMask >> i & 1) == 0) continue;
            Report report = node.reports[i];
            if (report == null || report.position > maxPosition || node.role == Role.STARTING && !node.isReportCurrent(i))
                missingCount += i == node.index ? 0 : 1;
            else if (report.disk.log.getVoterCount() < 5) continue;
            else if (report.isCaughtUp || !node.isEmptyDisk && !report.disk.isEmptyDisk) credibleCount++;
        }
        return credibleCount >= 3 || missingCount == 0;
    }

    /** Returns whether a majority of the voters, node included, knows no later run of node. */
    boolean isRunConfirmed(Node node) {
        int count = 1, voterCount = Integer.bitCount(getNamedVoters(node));
        if (!node.log.hasVoter(node.index)) return false;
        for (int i = 0; i < 5; i++) {
            if (!node.log.hasVoter(i)) continue;
            Report report = node.reports[i];
            if (report == null || !node.isReportCurrent(i) || report.disk.isEmptyDisk && variant != Variant.empty_disk_confirms) continue;
            if (report.disk.log.voterMask == node.log.voterMask || report.disk.isEmptyDisk) count++;
        }
        return 2 * count > voterCount || variant == Variant.one_confirmation && count > 1;
    }

    /** The first round has fenceTerm=0 and collects terms. The second collects positions, and is repeated. */
    void requestReports(Node node) {
        int fenceTerm = node.fenceTerm;
        RunIds runIds = node.runIds;
        if (!node.isCaughtUp) broadcastMessage(node, peer -> {
            peer.raiseTerm(fenceTerm); peer.mergeRunIds(runIds);
            boolean isVoter = peer.log.hasVoter(peer.index);
            Report report = new Report(peer.getDisk(), isVoter ? peer.log.getPosition() : 0, peer.isCaughtUp);
            sendMessage(peer, node, () -> { if (fenceTerm == node.fenceTerm) handleReport(node, peer, report); });
        });
        if (fenceTerm != node.fenceTerm && random.nextDouble() >= lossRate) requestReports(node);
    }

    void handleReport(Node node, Node peer, Report report) {
        if (node.isCaughtUp) return;
        node.reports[peer.index] = report;
        node.mergeRunIds(variant != Variant.run_ids_not_copied ? report.disk.runIds
                : RunIds.EMPTY.mergeIds(i -> i == node.index ? report.disk.runIds.lists.get(i) : List.of()));
        node.isConfirmedByMajority |= isRunConfirmed(node);
        if (node.role != Role.STARTING || !node.isProofConfirmed() && !hasSufficientReports(node, Integer.MAX_VALUE)) return;
        if (node.fenceTerm == 0) {
            for (Report other : node.reports) if (other != null) node.raiseTerm(other.disk.term);
            node.fenceTerm = ++node.term; node.reports = new Report[5]; node.votedFor = ABSTAINED;
            if (!node.isProofConfirmed()) return;
        }
        joinQuorum(node);
    }

    void joinQuorum(Node node) {
        // These variants skip the check, to show the resulting loss.
        if (node.isProofConfirmed() && variant != Variant.proof_without_peers && variant != Variant.limit_two_old_disks) {
            checkInvariant(node.joinedProcessId == lastJoinedProcessIds[node.index], "old disk confirmed");
        }
        countEvent(node.isProofConfirmed() ? "confirmed starts" : "other starts");
        node.role = Role.FOLLOWER;
        node.joinedProcessId = lastJoinedProcessIds[node.index] = node.processId;
    }

    boolean isEligible(Node voter, int position) {
        return voter.role != Role.STARTING && position >= voter.log.getPosition()
                && (voter.isCaughtUp || voter.isProofConfirmed() || hasSufficientReports(voter, position));
    }

    /** Records a vote (length=1) or an acknowledgement, and returns whether a majority has reached length. */
    boolean recordResponse(Node node, Node peer, int length) {
        node.responseLengths[peer.index] = Math.max(length, node.responseLengths[peer.index]);
        int count = 1;
        for (int i = 0; i < 5; i++) {
            if (node.log.hasVoter(i) && node.responseLengths[i] >= length) count++;
        }
        return 2 * count > node.log.getVoterCount();
    }

    void startElection(Node node) {
        if (!node.log.hasVoter(node.index) || !isEligible(node, node.log.getPosition())) return;
        node.setRole(Role.PRE_CANDIDATE);
        requestVotes(node);
    }

    void runElection(Node node) { startElection(node); sendRequests(node); }

    void requestVotes(Node node) {
        Role role = node.role;
        int term = node.term, position = node.log.getPosition();
        broadcastMessage(node, peer -> {
            if (peer.role == Role.STARTING) return;
            peer.raiseTerm(term);
            int peerTerm = peer.term;
            boolean isGranted = term >= peerTerm && isEligible(peer, position)
                    && (role == Role.PRE_CANDIDATE || peer.votedFor == NO_VOTE || peer.votedFor == node.index);
            if (isGranted && role == Role.CANDIDATE) peer.votedFor = node.index;
            if (isGranted) lastResponderIndex = peer.index;
            sendMessage(peer, node, () -> {
                node.raiseTerm(peerTerm);
                if (isGranted && node.role == role && node.term == term && recordResponse(node, peer, 1))
                    advanceElection(node);
            });
        });
    }

    void advanceElection(Node node) {
        node.setRole(node.role == Role.CANDIDATE ? Role.LEADER : Role.CANDIDATE);
        if (node.role == Role.CANDIDATE) { node.term++; node.votedFor = node.index; return; }
        checkInvariant(!leaderTerms.get(node.term), "two leaders in one term");
        checkInvariant(node.term < committed.term || node.log.startsWith(committed), "leader lacks a committed entry");
        leaderTerms.set(node.term);
        appendEntry(node);
    }

    void appendEntry(Node node) {
        Log log = node.log;
        int voterMask = log.voterMask;
        if (log.term == node.term && log.length == node.commitLength && random.nextInt(4) > 0) {
            voterMask |= Integer.lowestOneBit(31 & ~voterMask);
        }
        node.log = new Log(log, node.term, log.length + 1, voterMask);
    }

    void sendRequests(Node node) {
        if (node.role == Role.CANDIDATE) requestVotes(node);
        if (node.role != Role.LEADER) return;
        Log log = random.nextDouble() < lossRate ? node.log.getPrefix(1 + random.nextInt(node.log.length)) : node.log;
        int term = node.term, commitLength = node.commitLength;
        broadcastMessage(node, peer -> {
            if (peer.role == Role.STARTING) return;
            peer.raiseTerm(term);
            int peerTerm = peer.term;
            if (peerTerm == term) {
                peer.role = Role.FOLLOWER; lastResponderIndex = peer.index;
                if (!peer.log.startsWith(log)) { peer.diskBeforeAppend = peer.getDisk(); peer.log = log; }
                applyEntries(peer, log.getPrefix(commitLength));
            }
            sendMessage(peer, node, () -> {
                node.raiseTerm(peerTerm);
                if (node.role != Role.LEADER || node.term != term) return;
                if (!recordResponse(node, peer, log.length) || log.term != term) return;
                checkInvariant(log.startsWith(committed) || committed.startsWith(log), "committed entry replaced");
                if (log.length > committed.length) committed = log;
                applyEntries(node, log);
            });
        });
    }

    void applyEntries(Node node, Log log) {
        node.commitLength = Math.max(node.commitLength, log.length);
        if (log.term < node.fenceTerm) return;
        node.isCaughtUp = true; node.isEmptyDisk = false; faults[node.index] = null;
        if (node.runIds.getHighestId(node.index) == node.runId) node.caughtUpRunId = node.runId;
    }

    void restartNode(Node node) { restartNode(node, Fault.values()[random.nextInt(3)], drawBoolean(0.2), drawBoolean(0.4)); }

    void restartNode(Node node, Fault fault, boolean reboots, boolean changesHost) {
        if (Arrays.stream(nodes).allMatch(n -> n.log.getPrefix(n.commitLength).getVoterCount() == 5)
                || committed.getPrefix(1).getVoterCount() == 5) faultLimit = 2;
        int index = node.index, faultCount = 1;
        Disk disk = node.getDisk();
        Disk mirrored = variant == Variant.respond_before_file && node.diskBeforeAppend != null ? node.diskBeforeAppend : disk;
        files[index][hosts[index]] = reboots ? null : new ProofFile(mirrored, node.caughtUpRunId, node.joinedProcessId);
        if (changesHost) hosts[index] ^= 1;
        ProofFile file = files[index][hosts[index]];
        for (int i = 0; i < 5; i++) {
            if (i == index || faults[i] == null) continue;
            faultCount += fault == Fault.OLD && faults[i] == Fault.OLD && variant != Variant.limit_two_old_disks ? 2 : 1;
        }
        if (fault != Fault.NONE && faultCount <= faultLimit) {
            faults[index] = fault;
            disk = fault == Fault.EMPTY ? EMPTY_DISK : file != null && drawBoolean(0.6) ? file.disk : drawElement(snapshots)[index];
        }
        Node next = nodes[index] = new Node(index, node.processId + 1, disk, file);
        next.isConfirmedByMajority = variant == Variant.proof_without_peers;
    }

    /** Biases the search: node moves to its other host, peers lose their disks meanwhile, and node returns on a snapshot. */
    void moveAndRestore(Node node) {
        List<Integer> peers = new ArrayList<>(List.of(0, 1, 2, 3, 4));
        peers.remove(node.index);
        Collections.shuffle(peers, random);
        int index = node.index, emptied = peers.get(0), uninformed = peers.get(1), leader = peers.get(2);
        int informedMask = 1 << index | 1 << leader | 1 << peers.get(3);
        double savedLossRate = lossRate;
        restartNode(node, Fault.NONE, false, true);
        lossRate = 0;
        boolean losesDisksEarly = drawBoolean(0.4);
        if (losesDisksEarly) for (int peer : List.of(leader, peers.get(3), emptied)) {
            receiverMask = 1 << peer; requestReports(nodes[index]);
            restartNode(nodes[peer], drawBoolean(0.5) ? Fault.OLD : Fault.EMPTY, false, drawBoolean(0.5));
            receiverMask = 31 & ~(1 << index); requestReports(nodes[peer]); electAndCommit(nodes[uninformed]);
        }
        receiverMask = informedMask | (losesDisksEarly ? 0 : 1 << emptied); requestReports(nodes[index]);
        receiverMask = informedMask; electAndCommit(nodes[leader]);
        if (!losesDisksEarly) restartNode(nodes[emptied]);
        restartNode(nodes[index], Fault.OLD, false, true);
        receiverMask = 1 << index | 1 << emptied | 1 << uninformed; requestReports(nodes[index]);
        electAndCommit(nodes[uninformed]);
        receiverMask = 0; lossRate = savedLossRate;
    }

    void electAndCommit(Node node) { runElection(node); sendRequests(node); sendRequests(node); }

    void restartAndJoin(Node node) {
        int index = random.nextBoolean() ? node.index : lastResponderIndex;
        restartNode(nodes[index]);
        for (int count = random.nextInt(5); count > 0; count--) requestReports(nodes[index]);
    }

    void snapshotDisks() { snapshots.add(Arrays.stream(nodes).map(Node::getDisk).toArray(Disk[]::new)); }

    /** Returns the first leader or candidate from node's index on, or node if there is none. */
    Node findActiveNode(Node node) {
        for (int i = node.index; i < node.index + 5; i++) {
            if (nodes[i % 5].role.compareTo(Role.CANDIDATE) >= 0) return nodes[i % 5];
        }
        return node;
    }

    void resumeRequests(Node node) {
        if (node.role == Role.LEADER && random.nextInt(5) < 3) appendEntry(node);
        sendRequests(node);
    }

    /** Biases the search: one peer answers node and restarts unseen by it, and a second peer answers late. */
    void restartResponder(Node node) {
        int firstIndex = (node.index + random.nextInt(1, 5)) % 5, secondIndex = random.nextInt(5);
        for (int count = random.nextInt(4); count > 0; count--) {
            receiverMask = random.nextInt(32); startElection(node);
        }
        receiverMask = 1 << firstIndex;
        resumeRequests(node);
        restartNode(nodes[firstIndex]);
        for (int count = random.nextInt(2, 5), candidateIndex = random.nextInt(5); count > 0; count--) {
            receiverMask = 31 & ~(1 << node.index);
            requestReports(nodes[firstIndex]);
            Node candidate = nodes[candidateIndex];
            if (candidate.role.compareTo(Role.CANDIDATE) < 0) startElection(candidate);
            receiverMask &= ~(1 << secondIndex);
            sendRequests(candidate);
        }
        receiverMask = 1 << secondIndex;
        sendRequests(node);
        receiverMask = 0;
    }

    /** With five voters, two may stay dead if three have caught up, and one if no live disk is empty. */
    int checkProgress() {
        for (int count = random.nextInt(3); count > 0; count--) nodes[random.nextInt(5)].isDead = true;
        List<Node> live = Arrays.stream(nodes).filter(n -> !n.isDead).toList();
        if (live.stream().anyMatch(n -> n.log.getVoterCount() < 5) || live.stream().filter(n -> n.isCaughtUp).count() < 3
                && (live.size() < 4 || live.stream().anyMatch(n -> n.isEmptyDisk))) live = List.of(nodes);
        live.forEach(node -> node.isDead = false);
        delayRate = lossRate = 0; isolatedIndex = 5;
        for (int i = 0, length = committed.length; i < 30; i++) {
            Node node = live.get(i % live.size());
            requestReports(node); runElection(node); runElection(node); sendRequests(node);
            if (committed.length > length && live.stream().allMatch(n -> n.isCaughtUp)) return 5 - live.size();
        }
        throw new AssertionError("no progress with deadCount=" + (5 - live.size()));
    }

    void deliverDelayedMessage() {
        if (!delayedMessages.isEmpty()) delayedMessages.remove(random.nextInt(delayedMessages.size())).run();
    }

    @Override
    void runSchedule() {
        runActions(random.nextInt(20, 150), 5, _ -> {},
                new Action(4, i -> runElection(nodes[i])),
                new Action(8, i -> resumeRequests(findActiveNode(nodes[i]))),
                new Action(3, _ -> deliverDelayedMessage()),
                new Action(3, i -> restartAndJoin(nodes[i])),
                new Action(2, i -> restartResponder(findActiveNode(nodes[i]))),
                new Action(0.3, _ -> visitNodes(this::restartNode)),
                new Action(1.5, _ -> visitNodes(this::requestReports)),
                new Action(1, i -> isolatedIndex = drawBoolean(0.5) ? findActiveNode(nodes[i]).index
                        : random.nextInt(7)),
                new Action(0.5, i -> moveAndRestore(nodes[i])),
                new Action(1, _ -> snapshotDisks()));
        countEvent("progress checks with deadCount=" + checkProgress());
        COUNTERS.merge("commits", committed.length - 1L, Long::sum);
    }

    public static void main(String[] arguments) { runVariants(arguments, Variant.class, ProofConfirmationModel::new); }
}
