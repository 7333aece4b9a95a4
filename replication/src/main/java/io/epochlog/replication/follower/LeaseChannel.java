package io.epochlog.replication.follower;

import io.epochlog.replication.protocol.FollowerMessage;
import io.epochlog.replication.protocol.LeaderMessage;
import io.epochlog.runtime.EventLoop;
import io.epochlog.runtime.PacedTask;
import io.epochlog.runtime.codec.MalformedDataException;
import io.epochlog.runtime.network.PeerConnection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** F4: sends the lease requests of one connection to a leader in batches, and passes on the answers. Confined to the state thread. */
final class LeaseChannel {
    private final PacedTask sendTask;
    private final Map<Long, FollowerReads> requestersById = new HashMap<>();
    private List<FollowerMessage.LeaseRequest> unsentRequests = new ArrayList<>();
    private long nextRequestId;

    LeaseChannel(EventLoop loop, PeerConnection connection) {
        sendTask = new PacedTask(loop, 0, () -> {
            List<FollowerMessage.LeaseRequest> requests = unsentRequests;
            unsentRequests = new ArrayList<>();
            connection.sendMessage(FollowerMessage.CODEC, new FollowerMessage.LeaseRequests(requests));
        });
    }

    void sendRequest(int handle, FollowerReads requester) {
        requestersById.put(nextRequestId, requester);
        unsentRequests.add(new FollowerMessage.LeaseRequest(nextRequestId++, handle));
        sendTask.requestRun();
    }

    void handleAnswers(List<LeaderMessage.LeaseAnswer> answers) {
        for (LeaderMessage.LeaseAnswer answer : answers) {
            FollowerReads requester = requestersById.remove(answer.requestId());
            if (requester == null) {
                throw new MalformedDataException("answer=" + answer + " belongs to no open lease request");
            }
            requester.handleAnswer(answer.lease());
        }
    }
}
