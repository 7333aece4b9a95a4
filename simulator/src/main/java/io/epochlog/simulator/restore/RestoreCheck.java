package io.epochlog.simulator.restore;

import io.epochlog.simulator.check.PromiseViolation;
import io.epochlog.simulator.cluster.NodeSettings;
import io.epochlog.simulator.cluster.SimulatedCluster;
import io.epochlog.testkit.SimulatedObjectStore.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * S19: random writes, transactions, purges and lost objects between backups, restores and recoveries of a cluster of its own. The bucket must never
 * cost a record that a broker holds, no identifier may name two things, and the commands that {@code cluster health} names must end every wait.
 */
public final class RestoreCheck {
    private static final long FIRST_DEDICATED_SEED = 91_000_000;
    private static final long LAST_DEDICATED_SEED = 91_999_999;
    private static final int PRODUCER_COUNT = 2;

    private final RandomGenerator random;
    private final RestorableCluster restorable;
    private final SimulatedCluster cluster;
    private final RestoreClient client;
    private final int protocolVersion;
    private final Map<Integer, OpenTransaction> transactionsByProducer = new TreeMap<>();

    /** The records of each committed transaction, in any history. */
    private final List<NavigableMap<Long, String>> committedTransactions = new ArrayList<>();

    /** The values of transactions that no history has committed. */
    private final List<String> uncommittedValues = new ArrayList<>();

    private final Map<String, Integer> historiesByIdentifier = new HashMap<>();

    /** The acknowledged records that the current history must serve. */
    private NavigableMap<Long, String> requiredValues = new TreeMap<>();

    private @Nullable Backup backup;
    private int historyIndex;
    private int producerIdCount;
    private boolean tiered;
    private boolean hasLostObjects;
    private boolean hasPurged;
    private boolean hasRolledBack;
    private boolean hasPreferredBucket;

    private record Backup(
            RestorableCluster.Backup disks,
            NavigableMap<Long, String> requiredValues,
            long localStartOffset,
            boolean tiered) {}

    private record OpenTransaction(RestoreClient.Producer producer, NavigableMap<Long, String> values) {}

    public RestoreCheck(long seed) {
        random = new SplittableRandom(seed);
        tiered = random.nextInt(4) > 0;
        protocolVersion = random.nextInt(1, 3);
        restorable = new RestorableCluster(
                seed,
                NodeSettings.FIXED_LEADERS,
                random.nextInt(1, 3),
                Map.of("remote.storage.enable", String.valueOf(tiered)));
        cluster = restorable.getCluster();
        client = new RestoreClient(restorable);
    }

    /** A seed of this range runs nothing else. */
    public static boolean isDedicated(long seed) {
        return seed >= FIRST_DEDICATED_SEED && seed <= LAST_DEDICATED_SEED;
    }

    public static boolean isEnabled(long seed) {
        return isDedicated(seed) || seed % 28 == 10;
    }

    public SimulatedCluster getCluster() {
        return cluster;
    }

    public void runCheck() {
        if (random.nextInt(3) == 0) {
            restorable.getBucket().setFaults(List.of(Fault.values()), random.nextInt(1, 4));
        }
        boolean losesObjects = random.nextInt(3) == 0;
        for (int round = random.nextInt(2, 6); round > 0; round--) {
            runActions(losesObjects);
            if (backup == null || random.nextInt(4) == 0) {
                createBackup();
                runActions(losesObjects);
            }
            replaceHistory(Objects.requireNonNull(backup));
            checkRequiredRecords();
        }
        checkBothTiers();
    }

    private void runActions(boolean losesObjects) {
        for (int count = random.nextInt(12); count > 0; count--) {
            int producerIndex = random.nextInt(PRODUCER_COUNT);
            switch (random.nextInt(12)) {
                case 0, 1, 2 -> recordWrite(client.produceRecords(random.nextInt(1, 15)));
                case 3, 4, 5 -> produceTransactional(producerIndex);
                case 6, 7 -> endTransaction(producerIndex, random.nextInt(3) > 0);
                case 8 -> changeSettings(random.nextBoolean() ? -2 : random.nextInt(3_000));
                case 9 -> purgeRecords();
                case 10 -> restartLeader();
                default -> loseObject(losesObjects);
            }
            cluster.getSimulation().runForMs(random.nextInt(700));
        }
    }

    private void produceTransactional(int producerIndex) {
        OpenTransaction open = transactionsByProducer.computeIfAbsent(
                producerIndex, _ -> new OpenTransaction(initProducer(producerIndex), new TreeMap<>()));
        NavigableMap<Long, String> values = open.producer().produceRecord();
        open.values().putAll(values);
        uncommittedValues.addAll(values.values());
        recordWrite(values);
    }

    private RestoreClient.Producer initProducer(int producerIndex) {
        return client.initProducer("producer" + producerIndex, protocolVersion);
    }

    private void endTransaction(int producerIndex, boolean committed) {
        OpenTransaction open = transactionsByProducer.get(producerIndex);
        if (open != null && !open.values().isEmpty()) {
            open.producer().endTransaction(committed);
            if (committed) {
                committedTransactions.add(open.values());
                uncommittedValues.removeAll(open.values().values());
            }
            transactionsByProducer.put(producerIndex, new OpenTransaction(open.producer(), new TreeMap<>()));
        }
    }

    private void recordWrite(NavigableMap<Long, String> values) {
        requiredValues.putAll(values);
        values.keySet().forEach(offset -> checkIdentifier("offset=" + offset));
        checkIdentifier("epoch=" + restorable.getState().epoch());
    }

    private void checkIdentifier(String identifier) {
        if (!hasRolledBack && historiesByIdentifier.computeIfAbsent(identifier, _ -> historyIndex) != historyIndex) {
            throw createViolation("P3", "two histories have used " + identifier);
        }
    }

    private void changeSettings(int localRetentionBytes) {
        tiered = true;
        restorable.alterSettings(
                Map.of("remote.storage.enable", "true", "local.retention.bytes", String.valueOf(localRetentionBytes)));
    }

    private void purgeRecords() {
        if (!requiredValues.isEmpty() && random.nextBoolean()) {
            purgeBelow(1 + List.copyOf(requiredValues.keySet()).get(random.nextInt(requiredValues.size())));
        }
    }

    private void purgeBelow(long offset) {
        hasPurged = true;
        restorable.purgeRecords(offset);
        requiredValues.headMap(offset).clear();
    }

    private void restartLeader() {
        int leaderId = restorable.findLeaderId();
        cluster.getSimulation().getNode(leaderId).kill();
        cluster.getSimulation().runForMs(random.nextInt(1_500));
        cluster.startNode(leaderId);
        restorable.awaitHealth();
    }

    /** Nothing can prevent the loss of a record whose drop is under way. */
    private void loseObject(boolean enabled) {
        List<String> keys = restorable.getBucket().getObjects().keySet().stream()
                .filter(key -> !key.contains("/claims/"))
                .toList();
        if (enabled && !keys.isEmpty()) {
            String key = keys.get(random.nextInt(keys.size()));
            cluster.getTimeline().recordEvent(null, "the bucket loses key=" + key);
            long localStartOffset = restorable.getLeaderLog().getLogStartOffset();
            cluster.getSimulation().runForMs(2_000);
            if (localStartOffset == restorable.getLeaderLog().getLogStartOffset()) {
                hasLostObjects = true;
                restorable.getBucket().getObjects().remove(key);
                requiredValues.headMap(localStartOffset).clear();
            }
        }
    }

    private void createBackup() {
        backup = new Backup(
                restorable.createBackup(),
                new TreeMap<>(requiredValues),
                restorable.getLeaderLog().getLogStartOffset(),
                tiered);
    }

    private void replaceHistory(Backup source) {
        int choice = random.nextInt(8);
        if (choice == 0) {
            restorable.recoverControllers();
        } else {
            if (random.nextInt(4) == 0) {
                restorable.shiftWallClocks(random.nextLong(8_000_000_000L));
            }
            requiredValues = new TreeMap<>(source.requiredValues());
            if (hasLostObjects || hasPurged) {
                requiredValues.headMap(source.localStartOffset()).clear();
            }
            tiered = source.tiered();
            historyIndex++;
            transactionsByProducer.clear();
            hasRolledBack |= choice == 1;
            if (choice == 1) {
                restorable.rollBackDisks(source.disks());
            } else {
                restorable.restoreBackup(source.disks());
            }
        }
        resolveWait();
        checkIdentifier("producerId="
                + client.initProducer("new" + producerIdCount++, protocolVersion)
                        .getProducerId());
        if (random.nextInt(4) > 0) {
            restorable.claimBucket();
        }
    }

    private void resolveWait() {
        boolean started = cluster.pollUntil(
                () -> cluster.isHealthy() || restorable.describeProblems().contains("waits for a choice"),
                hasLostObjects ? 10_000 : 25_000);
        if (cluster.isHealthy()) {
            return;
        }
        if (!started && !hasLostObjects) {
            restorable.awaitHealth();
            return;
        }
        // A forced election aborts the open transactions.
        transactionsByProducer.clear();
        if (started && random.nextBoolean()) {
            hasPreferredBucket = true;
            requiredValues.clear();
            restorable.forceElection(false);
            if (cluster.pollUntil(cluster::isHealthy, 10_000) || !hasLostObjects) {
                restorable.awaitHealth();
                return;
            }
        }
        restorable.forceElection(true);
        restorable.awaitHealth();
    }

    private void checkRequiredRecords() {
        NavigableMap<Long, String> values = new TreeMap<>();
        requiredValues.forEach((offset, expected) -> {
            if (!values.containsKey(offset)) {
                var _ = client.fetchRecords(offset, false, values);
            }
            if (!expected.equals(values.get(offset))) {
                throw createViolation(
                        "P1", "offset=" + offset + " has " + values.get(offset) + ", expected " + expected);
            }
        });
    }

    /** Requires that uploads resume, and that the answers stay the same when all records are dropped. */
    private void checkBothTiers() {
        for (int producerIndex = 0; producerIndex < PRODUCER_COUNT; producerIndex++) {
            var _ = initProducer(producerIndex);
        }
        recordWrite(client.produceRecords(1));
        restorable.claimBucket();
        if (restorable.getState().lastForcedEpoch() >= 0) {
            client.abortOpenTransactions();
        }
        changeSettings(-2);
        awaitOrPurge(false);
        // Like the earliest offset that a client gets, this one is in no gap.
        long startOffset = restorable
                .getState()
                .getGaps()
                .skipForward(
                        hasLostObjects || hasPurged
                                ? restorable.getLeaderLog().getLogStartOffset()
                                : restorable.getState().minLogStartOffset());
        NavigableMap<Long, String> localValues = client.readRecords(startOffset, true);
        checkTransactions(localValues, startOffset);
        changeSettings(0);
        awaitOrPurge(true);
        restartLeader();
        checkRequiredRecords();
        long retainedOffset = Math.max(startOffset, restorable.getState().minLogStartOffset());
        NavigableMap<Long, String> remoteValues = client.readRecords(retainedOffset, true);
        if (!remoteValues.equals(localValues.tailMap(retainedOffset))) {
            throw createViolation("P2", "the log had " + localValues + ", and the bucket has " + remoteValues);
        }
    }

    /** The operator gives up dropped records only if objects were lost or deleted, and {@code cluster health} asks for it. */
    private void awaitOrPurge(boolean awaitsDrops) {
        restorable.waitUntil("the uploads, with awaitsDrops=" + awaitsDrops, () -> {
            if ((hasLostObjects || hasPurged) && restorable.describeProblems().contains("purge the records below")) {
                purgeBelow(restorable.getLeaderLog().getLogStartOffset());
            }
            return restorable.isUploadComplete()
                    && restorable.getLeaderLog().getStableOffset()
                            == restorable.getLeaderLog().getLogEndOffset()
                    && (!awaitsDrops
                            || restorable.getLeaderLog().getLogStartOffset()
                                    == restorable.getLeaderLog().getLogEndOffset());
        });
    }

    private void checkTransactions(NavigableMap<Long, String> values, long startOffset) {
        if (!Collections.disjoint(values.values(), uncommittedValues)) {
            throw createViolation(
                    "transaction", "read_committed returns " + values + " with one of " + uncommittedValues);
        }
        for (NavigableMap<Long, String> transaction : committedTransactions) {
            if (!hasPreferredBucket
                    && !Collections.disjoint(values.values(), transaction.values())
                    && !values.values()
                            .containsAll(transaction.tailMap(startOffset).values())) {
                throw createViolation("transaction", "read_committed returns " + values + ", a part of " + transaction);
            }
        }
    }

    private PromiseViolation createViolation(String promise, String message) {
        return new PromiseViolation(promise, restorable.getPartitionId(), message);
    }
}
