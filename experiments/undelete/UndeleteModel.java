import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** A randomized model of hidden topics with one partition, one leader, one group and a producer that caches IDs. */
public final class UndeleteModel {
    private static final int SCHEDULE_COUNT = 300_000;
    private static final int STEP_COUNT = 120;
    private static final int RETENTION_TICKS = 6;
    private static final long OFFSET_INCREMENT = 1_000_000;

    private enum Variant {
        DESIGN,
        NO_FENCING,
        REPORT_WITHOUT_INDEX,
        SAME_NAME_AFTER_SUCCESSOR,
        USED_NEW_NAME,
        NO_ALIAS,
        OFFSETS_STAY_UNDER_NAME,
        PENDING_OFFSET_DROPPED,
        TIMER_KEPT_AT_UNDELETE
    }

    /** {@code deletionIndex} is 0 for a visible topic. */
    private record Topic(int id, int clientId, String name, long deletionIndex, long deletionTick) {}

    private record Image(long index, Map<Integer, Topic> topics) {
        Topic findVisible(String name) {
            return topics.values().stream()
                    .filter(topic -> topic.deletionIndex == 0 && topic.name.equals(name))
                    .findFirst()
                    .orElse(null);
        }
    }

    private record DeletedName(int topicId, long endOffset, long deletionIndex) {}

    private record Report(int topicId, long endOffset, long imageIndex) {}

    private record Offset(int topicId, int clientId, String name, long offset) {}

    private final Variant variant;
    private final SplittableRandom random;
    private final List<Image> images = new ArrayList<>(List.of(new Image(0, Map.of())));
    private final Map<String, DeletedName> deletedNames = new HashMap<>();
    private final Map<Integer, Long> logEnds = new HashMap<>();
    private final List<Report> reports = new ArrayList<>();
    private final Map<String, Offset> offsetsByName = new HashMap<>();
    private final Map<Integer, Long> hiddenOffsets = new HashMap<>();
    private int leaderIndex;
    private int coordinatorIndex;
    private int nextId = 1;
    private long tick;
    private String awaitedReportName;
    private Topic producerTopic;
    private Offset pendingOffset;

    // What clients have observed.
    private final Map<String, Long> highestOffsetsByName = new HashMap<>();
    private final Map<Integer, Long> acknowledgedCommits = new HashMap<>();
    private final Map<Integer, Long> lastDeletionTicks = new HashMap<>();
    private boolean violated;

    private UndeleteModel(Variant variant, long seed) {
        this.variant = variant;
        random = new SplittableRandom(seed);
    }

    public static void main(String[] arguments) {
        for (Variant variant : Variant.values()) {
            int violationCount = 0;
            for (long seed = 0; seed < SCHEDULE_COUNT; seed++) {
                violationCount += new UndeleteModel(variant, seed).runSchedule() ? 0 : 1;
            }
            System.out.printf("%-26s %d violations%n", variant, violationCount);
            if ((violationCount == 0) != (variant == Variant.DESIGN)) {
                throw new AssertionError("unexpected result of variant=" + variant);
            }
        }
    }

    private boolean runSchedule() {
        for (int step = 0; step < STEP_COUNT && !violated; step++) {
            String name = random.nextInt(4) > 0 ? "a" : "b" + random.nextInt(2);
            switch (random.nextInt(13)) {
                case 0 -> createTopic(name);
                case 1 -> hideTopic(name);
                case 2 -> undeleteTopic(name);
                case 3 -> advanceTime();
                case 4, 5 -> advanceLeader();
                case 6 -> deliverReport();
                case 7 -> producerTopic = getImage().findVisible(name);
                case 8, 9 -> produceRecord();
                case 10 -> advanceCoordinator();
                case 11 -> commitOffset(name);
                default -> commitTransaction();
            }
        }
        return !violated;
    }

    private Image getImage() {
        return images.getLast();
    }

    private void putTopic(int topicId, Topic topic) {
        Map<Integer, Topic> topics = new HashMap<>(getImage().topics);
        topics.compute(topicId, (id, previous) -> topic);
        images.add(new Image(images.size(), topics));
    }

    private boolean isFenced(long deletionIndex) {
        return variant == Variant.NO_FENCING || Math.min(leaderIndex, coordinatorIndex) >= deletionIndex;
    }

    private void createTopic(String name) {
        DeletedName deleted = deletedNames.getOrDefault(name, new DeletedName(0, 0, 0));
        if (getImage().findVisible(name) == null && isFenced(deleted.deletionIndex)) {
            awaitedReportName = name.equals(awaitedReportName) ? null : awaitedReportName;
            int topicId = nextId++;
            logEnds.put(topicId, deleted.endOffset);
            putTopic(topicId, new Topic(topicId, topicId, name, 0, -1));
        }
    }

    private void hideTopic(String name) {
        Topic topic = getImage().findVisible(name);
        if (topic != null) {
            long index = images.size();
            deletedNames.put(name, new DeletedName(topic.id, logEnds.get(topic.id) + OFFSET_INCREMENT, index));
            awaitedReportName = name;
            lastDeletionTicks.put(topic.id, tick);
            boolean keepsTimer = variant == Variant.TIMER_KEPT_AT_UNDELETE && topic.deletionTick >= 0;
            putTopic(topic.id, new Topic(topic.id, topic.clientId, name, index, keepsTimer ? topic.deletionTick : tick));
        }
    }

    private void undeleteTopic(String name) {
        Topic topic = getImage().topics.get(1 + random.nextInt(nextId));
        if (topic == null || topic.deletionIndex == 0 || !isFenced(topic.deletionIndex) || getImage().findVisible(name) != null) {
            return;
        }
        DeletedName deleted = deletedNames.get(name);
        if (name.equals(topic.name)) {
            if (deleted.deletionIndex == topic.deletionIndex || variant == Variant.SAME_NAME_AFTER_SUCCESSOR) {
                putTopic(topic.id, new Topic(topic.id, topic.clientId, name, 0, topic.deletionTick));
            }
        } else if (deleted == null || variant == Variant.USED_NEW_NAME) {
            int clientId = variant == Variant.NO_ALIAS ? topic.clientId : nextId++;
            putTopic(topic.id, new Topic(topic.id, clientId, name, 0, topic.deletionTick));
        }
    }

    private void advanceTime() {
        tick++;
        for (Topic topic : getImage().topics.values()) {
            if (topic.deletionIndex > 0 && tick - topic.deletionTick >= RETENTION_TICKS) {
                violated |= tick - lastDeletionTicks.get(topic.id) < RETENTION_TICKS;
                putTopic(topic.id, null);
            }
        }
    }

    /** The leader can skip images, as after a snapshot. */
    private void advanceLeader() {
        Image previous = images.get(leaderIndex);
        leaderIndex += random.nextInt(images.size() - leaderIndex);
        for (Topic topic : images.get(leaderIndex).topics.values()) {
            Topic before = previous.topics.get(topic.id);
            if (topic.deletionIndex > 0 && before != null && before.deletionIndex != topic.deletionIndex) {
                reports.add(new Report(topic.id, logEnds.get(topic.id), leaderIndex));
            }
        }
    }

    private void deliverReport() {
        if (reports.isEmpty() || awaitedReportName == null) {
            return;
        }
        Report report = reports.get(random.nextInt(reports.size()));
        DeletedName deleted = deletedNames.get(awaitedReportName);
        if (report.topicId == deleted.topicId
                && (report.imageIndex >= deleted.deletionIndex || variant == Variant.REPORT_WITHOUT_INDEX)) {
            deletedNames.put(awaitedReportName, new DeletedName(deleted.topicId, report.endOffset + 1, deleted.deletionIndex));
            awaitedReportName = null;
        }
    }

    /** The offsets that a producer gets under one name must increase, and belong to a topic that its leader knows by that name. */
    private void produceRecord() {
        for (Topic topic : images.get(leaderIndex).topics.values()) {
            if (producerTopic != null && topic.deletionIndex == 0 && topic.clientId == producerTopic.clientId) {
                long offset = logEnds.merge(topic.id, 1L, Long::sum) - 1;
                violated |= !topic.name.equals(producerTopic.name);
                violated |= offset <= highestOffsetsByName.getOrDefault(topic.name, -1L);
                Topic current = getImage().findVisible(topic.name);
                violated |= current != null && current.id != topic.id;
                highestOffsetsByName.put(topic.name, offset);
            }
        }
    }

    /** The coordinator can skip images too. Its state is in the offsets log, so a failover is the same step. */
    private void advanceCoordinator() {
        coordinatorIndex += random.nextInt(images.size() - coordinatorIndex);
        reviewOffsets();
    }

    private void reviewOffsets() {
        Image image = images.get(coordinatorIndex);
        for (Offset offset : List.copyOf(offsetsByName.values())) {
            Topic topic = image.topics.get(offset.topicId);
            if (topic != null && (topic.deletionIndex > 0 || topic.clientId != offset.clientId)
                    && !(variant == Variant.OFFSETS_STAY_UNDER_NAME && topic.deletionIndex > 0)) {
                hiddenOffsets.put(topic.id, offsetsByName.remove(offset.name).offset);
            }
        }
        for (Topic topic : image.topics.values()) {
            if (topic.deletionIndex == 0) {
                Long hidden = hiddenOffsets.remove(topic.id);
                if (hidden != null) {
                    offsetsByName.put(topic.name, new Offset(topic.id, topic.clientId, topic.name, hidden));
                }
                Offset stored = offsetsByName.get(topic.name);
                long actual = stored != null && stored.clientId == topic.clientId ? stored.offset : -1;
                violated |= actual != acknowledgedCommits.getOrDefault(topic.id, -1L);
            }
        }
    }

    private void commitOffset(String name) {
        Topic topic = images.get(coordinatorIndex).findVisible(name);
        if (topic != null) {
            Offset offset = new Offset(topic.id, topic.clientId, name, random.nextInt(1_000_000));
            if (pendingOffset == null && random.nextBoolean()) {
                pendingOffset = offset;
            } else {
                offsetsByName.put(name, offset);
                acknowledgedCommits.put(topic.id, offset.offset);
            }
        }
    }

    private void commitTransaction() {
        Topic topic = pendingOffset == null ? null : images.get(coordinatorIndex).topics.get(pendingOffset.topicId);
        if (topic != null) {
            acknowledgedCommits.put(topic.id, pendingOffset.offset);
            if (topic.deletionIndex == 0) {
                offsetsByName.put(topic.name, new Offset(topic.id, topic.clientId, topic.name, pendingOffset.offset));
            } else if (variant != Variant.PENDING_OFFSET_DROPPED) {
                hiddenOffsets.put(topic.id, pendingOffset.offset);
            }
        }
        pendingOffset = null;
    }
}
