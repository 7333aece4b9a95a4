package io.epochlog.controller.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.protocol.BrokerMessage;
import io.epochlog.metadata.LogPosition;
import io.epochlog.metadata.PartitionId;
import io.epochlog.metadata.control.PartitionProposal;
import io.epochlog.runtime.codec.Codec;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProposalInboxTest {
    private final ProposalInbox inbox = new ProposalInbox(Codec.FIRST_VERSION);

    @Test
    void keepsOneRoundOfResendsAndDropsLaterOnesUntilEmptied() {
        inbox.offerMessage(encodeReports(1, 0, 2_000), 0);
        inbox.offerMessage(encodeReports(1, 1_000, 3_000), 250);
        inbox.offerMessage(encodeReports(1, 3_000, 4_000), 500);
        assertThat(inbox.takeProposals(1)).hasSize(3_000);

        inbox.offerMessage(encodeReports(1, 3_000, 4_000), 750);
        assertThat(inbox.takeProposals(1)).hasSize(1_000);
    }

    @Test
    void keepsLateMessagesOfSmallBacklogAndIgnoresOtherIncarnations() {
        inbox.offerMessage(encodeReports(1, 0, 10), 0);
        inbox.offerMessage(encodeReports(2, 10, 20), 1_000);
        inbox.offerMessage(encodeReports(2, 20, 25), 2_000);
        assertThat(inbox.takeProposals(2)).hasSize(15);
    }

    private static ByteBuffer encodeReports(long incarnation, int startIndex, int endIndex) {
        ByteBuffer message = BrokerMessage.CODEC.encode(new BrokerMessage.Propose(
                incarnation,
                IntStream.range(startIndex, endIndex)
                        .<PartitionProposal>mapToObj(index -> new PartitionProposal.ReportPosition(
                                new PartitionId(new UUID(1, 1), index), 1, new LogPosition(0, 0), false, true))
                        .toList()));
        assertThat(BrokerMessage.isPropose(message)).isTrue();
        return message;
    }
}
