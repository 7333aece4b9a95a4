import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.*;

/** Reassigns replicas, cancels moves, elects preferred leaders and adds partitions until the file stop-moving exists. */
record Mover(History history, Specification specification) {
    void moveReplicas() throws InterruptedException {
        Random random = new Random();
        List<String> topics = specification.getList("topics");
        List<Integer> brokerIds = new ArrayList<>(java.util.stream.IntStream.range(0, specification.getInteger("broker_count", 4)).boxed().toList());
        try (Admin admin = Admin.create(specification.createSettings())) {
            while (!history.hasSignal("stop-moving")) {
                if (history.hasSignal("pause-moving")) {
                    Thread.sleep(200);
                    continue;
                }
                try {
                    String topic = topics.get(random.nextInt(topics.size()));
                    int partitionCount = admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions().size();
                    if ((topic.equals("growing") || topic.equals("input")) && partitionCount < 30 && random.nextInt(2) == 0) {
                        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount + 1))).all().get();
                        history.recordEvent("MOVE", "mover", topic, partitionCount, -1, "-", -1, "added");
                        continue;
                    }
                    Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
                    for (int count = 0; count < 3; count++) {
                        Collections.shuffle(brokerIds);
                        moves.put(new TopicPartition(topic, random.nextInt(partitionCount)), Optional.of(new NewPartitionReassignment(List.copyOf(brokerIds.subList(0, 3)))));
                    }
                    history.recordEvent("MOVE", "mover", topic, -1, -1, "-", -1, moves.entrySet().stream().map(move -> move.getKey() + "=" + move.getValue().get().targetReplicas()).toList().toString());
                    admin.alterPartitionReassignments(moves).all().get();
                    Thread.sleep(random.nextInt(300));
                    if (random.nextInt(4) == 0) {
                        moves.replaceAll((partition, move) -> Optional.empty());
                        admin.alterPartitionReassignments(moves);
                    } else {
                        admin.electLeaders(ElectionType.PREFERRED, moves.keySet());
                    }
                } catch (java.util.concurrent.ExecutionException failure) {
                    history.recordError("mover", failure.getCause());
                }
                Thread.sleep(random.nextInt(1000));
            }
        }
    }
}
