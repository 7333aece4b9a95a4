package io.epochlog.groups;

import io.epochlog.metadata.control.ControllerChannel;
import io.epochlog.replication.LocalReplicas;
import io.epochlog.runtime.NodeRuntime;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestContext;

/** The group coordinator of one broker. Confined to the state thread. */
public final class GroupCoordinator implements GroupService {
    public GroupCoordinator(
            NodeRuntime runtime, GroupSettings settings, ControllerChannel controller, LocalReplicas replicas) {}

    @Override
    public void handleRequest(RequestContext context, ApiMessage request, Consumer<ApiMessage> callback) {
        short version = context.apiVersion();
        callback.accept(AbstractRequest.parseRequest(
                        context.header.apiKey(), version, MessageUtil.toByteBufferAccessor(request, version))
                .request
                .getErrorResponse(Errors.COORDINATOR_NOT_AVAILABLE.exception())
                .data());
    }
}
