package io.epochlog.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.common.CommandException;
import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.operator.OperatorRequest;
import io.epochlog.kafka.operator.OperatorResponse;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.UndeleteState;
import io.epochlog.metadata.setting.TopicConfig;
import io.epochlog.runtime.network.Endpoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each request for topics waits for a controller, so their number must stay far below that of the topics. */
class ManyTopicsTest {
    private static final int TOPIC_COUNT = 12_000;

    private final Map<String, Topic> topicsByName = new LinkedHashMap<>();
    private boolean earlierRelease;
    private int requestCount;
    private ClusterView view;

    @BeforeEach
    void createTopics() {
        for (int index = 0; index < TOPIC_COUNT; index++) {
            String name = "topic-" + index;
            topicsByName.put(
                    name, new Topic(new UUID(1, index), name, TopicConfig.DEFAULTS, List.of(), 0, UndeleteState.NONE));
        }
        view = ClusterView.connect((_, request) -> answerRequest(request), List.of(new Endpoint("host", 1)));
    }

    @Test
    void fetchesAndRechecksTopicsInBatches() {
        topicsByName.remove("topic-700");
        List<Topic> topics = view.fetchAllTopics();
        assertThat(topics).isEqualTo(List.copyOf(topicsByName.values()));

        Topic deleted = topicsByName.remove("topic-0");
        assertThat(view.selectDeletedIds(topics)).containsExactly(deleted.id());
        assertThat(requestCount).isLessThan(100);
    }

    @Test
    void fetchesTopicsSinglyFromEarlierRelease() {
        earlierRelease = true;

        assertThat(view.fetchAllTopics()).hasSize(TOPIC_COUNT);
        assertThat(requestCount).isEqualTo(TOPIC_COUNT + 2);
    }

    private OperatorResponse answerRequest(OperatorRequest request) {
        requestCount++;
        return switch (request) {
            case OperatorRequest.DescribeCluster _ ->
                new OperatorResponse.Cluster(true, List.of(), List.copyOf(topicsByName.keySet()), List.of());
            case OperatorRequest.DescribeTopic(String name) ->
                topicsByName.containsKey(name)
                        ? new OperatorResponse.TopicState(topicsByName.get(name))
                        : new OperatorResponse.Failure(
                                ApiError.reportUnknownTopic(name, true).message());
            case OperatorRequest.DescribeTopics(List<String> names)
            when !earlierRelease ->
                new OperatorResponse.TopicStates(names.stream()
                        .takeWhile(topicsByName::containsKey)
                        .map(topicsByName::get)
                        .toList());
            default -> throw new CommandException("the broker closed the connection");
        };
    }
}
