import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A randomized model of one topic whose changes reach its brokers late, and that a recovery undoes until they are stable. It has a
 * leader, a follower, a coordinator and one group.
 */
public final class UnstableChangeModel {
    private static final int SCHEDULE_COUNT = 300_000;
    private static final int STEP_COUNT = 80;
    private static final int SAVED_BY_TOPIC_ID = -1;
    private static final int DROPPED = -2;

    private enum Variant {
        DESIGN,
        RECORDS_KEEP_THE_EPOCH,
        RECORDS_ARE_NOT_FENCED,
        REPLY_WHILE_UNSTABLE,
        WRITES_WHILE_UNSTABLE,
        OFFSETS_MOVE_WHILE_UNSTABLE,
        OFFSETS_DROP_WHILE_UNSTABLE,
        ABSENCE_WHILE_UNSTABLE,
        ABSENCE_WITHOUT_REFRESH
    }

    private enum State {
        VISIBLE,
        HIDDEN,
        PURGED
    }

    /** The topic has had the client IDs of {@code clientIds}, the current one last. A barrier is the index of its image. */
    private record Image(
            State state, List<Integer> clientIds, boolean recordsHidden, int epoch, int undeletionBarrier, int stableBarrier) {
        boolean isUndeletionUnstable() {
            return undeletionBarrier > stableBarrier;
        }
    }

    private final Variant variant;
    private final SplittableRandom random;
    private final List<Image> images = new ArrayList<>(List.of(new Image(State.VISIBLE, List.of(0), false, 0, 0, 0)));
    private final List<Integer> barriers = new ArrayList<>(List.of(0));
    private int leaderIndex;
    private int followerIndex;
    private int coordinatorIndex;
    private int nextClientId = 1;

    /** The client ID under which the offsets log has the group's offset, or one of the constants. */
    private int offsetLocation;

    /** The index of the change whose reply is outstanding, or 0. */
    private int pendingIndex;

    // What clients have observed.
    private int acknowledgedIndex;
    private boolean violated;

    private UnstableChangeModel(Variant variant, long seed) {
        this.variant = variant;
        random = new SplittableRandom(seed);
    }

    public static void main(String[] arguments) {
        for (Variant variant : Variant.values()) {
            int violationCount = 0;
            for (long seed = 0; seed < SCHEDULE_COUNT; seed++) {
                violationCount += new UnstableChangeModel(variant, seed).runSchedule() ? 0 : 1;
            }
            System.out.printf("%-28s %d violations%n", variant, violationCount);
            if ((violationCount == 0) != (variant == Variant.DESIGN)) {
                throw new AssertionError("unexpected result of variant=" + variant);
            }
        }
    }

    private boolean runSchedule() {
        for (int step = 0; step < STEP_COUNT && !violated; step++) {
            switch (random.nextInt(12)) {
                case 0, 1 -> changeTopic();
                case 2 -> stabilizeBarrier();
                case 3, 4 -> sendReply();
                case 5 -> leaderIndex = advanceIndex(leaderIndex);
                case 6 -> followerIndex = advanceIndex(followerIndex);
                case 7 -> advanceCoordinator(advanceIndex(coordinatorIndex));
                case 8 -> listEarliestOffset();
                case 9 -> produceRecord();
                case 10 -> fetchOffset();
                default -> recoverMetadata();
            }
        }
        return !violated;
    }

    private int getLastIndex() {
        return images.size() - 1;
    }

    private int advanceIndex(int index) {
        return index + random.nextInt(images.size() - index);
    }

    private void changeTopic() {
        Image image = images.getLast();
        if (pendingIndex > 0 || image.state == State.PURGED) {
            return;
        }
        int index = images.size();
        State state = image.state;
        List<Integer> clientIds = new ArrayList<>(image.clientIds);
        boolean recordsHidden = image.recordsHidden;
        int epoch = image.epoch;
        int undeletionBarrier = image.undeletionBarrier;
        if (random.nextInt(8) == 0) {
            state = State.PURGED;
        } else if (state == State.HIDDEN) {
            state = State.VISIBLE;
            undeletionBarrier = index;
            if (random.nextBoolean()) {
                clientIds.add(nextClientId++);
            }
        } else if (random.nextBoolean()) {
            state = State.HIDDEN;
            epoch++;
        } else {
            epoch += recordsHidden && variant != Variant.RECORDS_KEEP_THE_EPOCH ? 1 : 0;
            recordsHidden = !recordsHidden;
        }
        images.add(new Image(state, clientIds, recordsHidden, epoch, undeletionBarrier, image.stableBarrier));
        barriers.add(index);
        pendingIndex = index;
    }

    /** The majority need not include the leader, the follower or the coordinator. */
    private void stabilizeBarrier() {
        Image image = images.getLast();
        if (!isStable(getLastIndex())) {
            images.add(new Image(
                    image.state, image.clientIds, image.recordsHidden, image.epoch, image.undeletionBarrier, barriers.getLast()));
            barriers.add(barriers.getLast());
        }
    }

    private boolean isStable(int index) {
        return images.get(index).stableBarrier >= barriers.get(index);
    }

    private void sendReply() {
        if (pendingIndex == 0) {
            return;
        }
        Image previous = images.get(pendingIndex - 1);
        Image changed = images.get(pendingIndex);
        boolean undeletesRecords = previous.recordsHidden && !changed.recordsHidden;
        boolean needsFence = changed.state != State.VISIBLE || (undeletesRecords && variant != Variant.RECORDS_ARE_NOT_FENCED);
        boolean fenced = Math.max(leaderIndex, followerIndex) >= pendingIndex && coordinatorIndex >= pendingIndex;
        if ((isStable(getLastIndex()) || variant == Variant.REPLY_WHILE_UNSTABLE) && (fenced || !needsFence)) {
            acknowledgedIndex = pendingIndex;
            pendingIndex = 0;
        }
    }

    /** The leader confirms an answer, and commits a record, only with a follower that has not left its epoch. */
    private boolean isServing() {
        Image image = images.get(leaderIndex);
        return image.state == State.VISIBLE
                && images.get(followerIndex).epoch <= image.epoch
                && (!image.isUndeletionUnstable() || variant == Variant.WRITES_WHILE_UNSTABLE);
    }

    private void listEarliestOffset() {
        violated |= isServing() && images.get(leaderIndex).recordsHidden && !images.getLast().recordsHidden && pendingIndex == 0;
    }

    private void produceRecord() {
        if (isServing()) {
            acknowledgedIndex = Math.max(acknowledgedIndex, images.get(leaderIndex).undeletionBarrier);
        }
    }

    private boolean isInCatalog(Image image) {
        return image.state == State.VISIBLE && (!image.isUndeletionUnstable() || variant == Variant.OFFSETS_MOVE_WHILE_UNSTABLE);
    }

    private void advanceCoordinator(int index) {
        coordinatorIndex = index;
        Image image = images.get(index);
        if (offsetLocation != SAVED_BY_TOPIC_ID && !image.clientIds.contains(offsetLocation)) {
            return;
        }
        if (isInCatalog(image)) {
            offsetLocation = image.clientIds.getLast();
        } else if (image.state == State.PURGED && (isStable(index) || variant == Variant.OFFSETS_DROP_WHILE_UNSTABLE)) {
            offsetLocation = DROPPED;
        } else {
            offsetLocation = SAVED_BY_TOPIC_ID;
        }
    }

    /** The consumer has seen the topic in the latest image. The coordinator's refresh fails half of the time. */
    private void fetchOffset() {
        Image latest = images.getLast();
        if (latest.state != State.VISIBLE) {
            return;
        }
        boolean refreshed = random.nextBoolean();
        if (refreshed) {
            advanceCoordinator(getLastIndex());
        }
        Image image = images.get(coordinatorIndex);
        boolean knowsName = image.state == State.VISIBLE && image.clientIds.equals(latest.clientIds);
        boolean refused = !(knowsName && isInCatalog(image))
                && ((knowsName && variant != Variant.ABSENCE_WHILE_UNSTABLE)
                        || (!refreshed && offsetLocation == SAVED_BY_TOPIC_ID && variant != Variant.ABSENCE_WITHOUT_REFRESH));
        violated |= !refused && offsetLocation != latest.clientIds.getLast();
    }

    /** Keeps any image from the stable barrier on. Every broker registers again, and the offsets log survives. */
    private void recoverMetadata() {
        int index = advanceIndex(images.getLast().stableBarrier);
        violated |= index < acknowledgedIndex;
        images.subList(index + 1, images.size()).clear();
        barriers.subList(index + 1, barriers.size()).clear();
        stabilizeBarrier();
        pendingIndex = 0;
        leaderIndex = getLastIndex();
        followerIndex = getLastIndex();
        advanceCoordinator(getLastIndex());
    }
}
