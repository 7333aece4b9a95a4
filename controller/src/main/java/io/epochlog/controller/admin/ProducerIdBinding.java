package io.epochlog.controller.admin;

import io.epochlog.controller.common.WriteBatch;
import io.epochlog.controller.placement.TopicValidation;
import io.epochlog.metadata.MetadataRecord;
import io.epochlog.metadata.ProducerIdOwners;
import io.epochlog.metadata.control.ControllerRequest;
import java.util.Map;

/** Changes the {@link ProducerIdOwners}. The operation is idempotent, and ignores what exceeds a limit, which brokers see in the image. */
public final class ProducerIdBinding {
    private ProducerIdBinding() {}

    public static void bindProducerIds(WriteBatch batch, ControllerRequest.BindProducerIds request, long wallClockMs) {
        if (getOwners(batch).start() == null) {
            TopicValidation.checkFeatureVersion4(
                    "a principal index", batch.getImage().getFeatureVersion());
            batch.changeImage(
                    new MetadataRecord.StartProducerIdBinding(batch.getState().getNextProducerId(), wallClockMs));
        }
        request.claimedIdsByPrincipal().forEach((principal, producerIds) -> {
            batch.countInputs(1 + producerIds.size());
            if (getOwners(batch).canIndexPrincipal(principal)) {
                int index = getOrAssignIndex(batch, principal);
                for (long producerId : producerIds) {
                    if (getOwners(batch).canClaimId(producerId)) {
                        batch.changeImage(new MetadataRecord.ClaimProducerId(producerId, index));
                    }
                }
            }
        });
    }

    private static int getOrAssignIndex(WriteBatch batch, String principal) {
        Map<String, MetadataRecord.PutPrincipalIndex> entries = getOwners(batch).indexesByPrincipal();
        MetadataRecord.PutPrincipalIndex entry = entries.get(principal);
        if (entry == null) {
            entry = new MetadataRecord.PutPrincipalIndex(
                    principal, entries.size(), batch.getImage().getHistory().lastBarrier());
            batch.changeImage(entry);
        }
        return entry.index();
    }

    private static ProducerIdOwners getOwners(WriteBatch batch) {
        return batch.getImage().getSecurity().getProducerIdOwners();
    }
}
