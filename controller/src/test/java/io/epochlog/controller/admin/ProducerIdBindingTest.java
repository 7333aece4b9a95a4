package io.epochlog.controller.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.controller.TestCluster;
import io.epochlog.metadata.MetadataImage;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.ProducerIdOwners;
import io.epochlog.metadata.control.ControllerReply;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProducerIdBindingTest {
    private final TestCluster cluster = new TestCluster(1, 3, TestCluster.WITHOUT_BALANCING);

    @Test
    void assignsUniqueStableIndexesAndKeepsTheFirstClaim() {
        var earlierBlock =
                (ControllerReply.ProducerIdBlock) cluster.sendRequest(new ControllerRequest.AllocateProducerIds());

        cluster.sendRequest(new ControllerRequest.BindProducerIds(Map.of("User:Aa", List.of(7L))));
        cluster.sendRequest(
                new ControllerRequest.BindProducerIds(Map.of("User:Aa", List.of(), "User:BB", List.of(7L, 8L))));

        cluster.runForMs(500);
        MetadataImage image = cluster.getBroker(1).client.getImage();
        ProducerIdOwners owners = image.getSecurity().getProducerIdOwners();
        assertThat(owners.start().firstProducerId()).isEqualTo(earlierBlock.firstProducerId() + earlierBlock.count());
        assertThat(owners.indexesByPrincipal().values())
                .allMatch(entry -> entry.barrier() > 0
                        && entry.barrier() <= image.getHistory().stableBarrier())
                .extracting(MetadataRecord.PutPrincipalIndex::index)
                .containsExactly(0, 1);
        assertThat(owners.indexesByClaimedId()).isEqualTo(Map.of(7L, 0, 8L, 1));
        assertThat(MetadataImage.EMPTY
                        .applyRecords(1, image.toRecords())
                        .getSecurity()
                        .getProducerIdOwners())
                .isEqualTo(owners);
    }
}
