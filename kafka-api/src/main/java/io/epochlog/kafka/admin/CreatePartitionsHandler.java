package io.epochlog.kafka.admin;

import io.epochlog.kafka.common.ApiError;
import io.epochlog.kafka.common.CompletionBarrier;
import io.epochlog.kafka.session.BrokerContext;
import io.epochlog.kafka.session.Exchange;
import io.epochlog.kafka.session.PendingChange;
import io.epochlog.metadata.Topic;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsAssignment;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreatePartitionsResponseData.CreatePartitionsTopicResult;

/** CreatePartitions, which the controller validates and executes. Confined to the state thread. */
public final class CreatePartitionsHandler {
    private final BrokerContext context;

    public CreatePartitionsHandler(BrokerContext context) {
        this.context = context;
    }

    public void handleRequest(Exchange exchange, CreatePartitionsRequestData request) {
        PendingChange pendingChange = new PendingChange(
                exchange, request.timeoutMs(), request.topics().stream().map(CreatePartitionsTopic::name));
        pendingChange.runUnlessOutdated(imageCurrent -> {
            CreatePartitionsResponseData response = new CreatePartitionsResponseData();
            CompletionBarrier barrier = new CompletionBarrier(() -> exchange.sendResponse(response));
            DuplicateEntries<CreatePartitionsTopic> entries =
                    new DuplicateEntries<>(request.topics(), CreatePartitionsTopic::name);
            for (CreatePartitionsTopic requested : entries.getDistinctEntries()) {
                CreatePartitionsTopicResult result = new CreatePartitionsTopicResult().setName(requested.name());
                response.results().add(result);
                Consumer<ApiError> onError =
                        error -> result.setErrorCode(error.getCode()).setErrorMessage(error.message());
                if (entries.isDuplicate(requested)) {
                    onError.accept(DuplicateEntries.ERROR);
                    continue;
                }
                Topic topic = context.getImage().findTopic(requested.name());
                if (topic == null) {
                    onError.accept(ApiError.reportUnknownTopic(requested.name(), imageCurrent));
                    continue;
                }
                List<List<Integer>> assignments = requested.assignments() == null
                        ? List.of()
                        : requested.assignments().stream()
                                .map(CreatePartitionsAssignment::brokerIds)
                                .toList();
                context.forwardToController(
                        new ControllerRequest.AddPartitions(
                                topic.id(),
                                topic.partitions().size(),
                                requested.count(),
                                assignments,
                                request.validateOnly()),
                        request.timeoutMs(),
                        barrier,
                        onError);
            }
            barrier.completePart();
        });
    }
}
