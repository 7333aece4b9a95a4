package io.epochlog.controller;

import io.epochlog.controller.protocol.MetadataReport;
import io.epochlog.controller.state.BrokerEvidence;
import io.epochlog.controller.state.ControllerRecord;
import io.epochlog.controller.state.ControllerState;
import org.jspecify.annotations.Nullable;

/**
 * R16: after a rollback, elections proceed once a broker has returned on a disk of the remaining history, or is declared lost. They
 * can reuse the epochs of the lost history, so a disk of that history is <i>abandoned</i> from then on. It must neither join nor halt
 * the cluster: in a recovery, its epochs would win over records that were acknowledged since.
 */
final class AbandonedDisks {
    private AbandonedDisks() {}

    /** Call when elections no longer wait for a newer disk of the broker. A registration records that by itself. */
    static void recordAcceptance(WriteBatch batch, int brokerId) {
        batch.addRecord(new ControllerRecord.PutEvidence(
                brokerId,
                batch.getState().getEvidence(brokerId).withAcceptanceTimeMs(batch.getImage().getHistory().getActivationTimeMs())));
    }

    /** Returns why the sender of {@code report} must stop, or null. The answer holds also if {@code state} lags. */
    static @Nullable String findRefusalReason(ControllerState state, int brokerId, MetadataReport report) {
        BrokerEvidence evidence = state.findEvidence(brokerId);
        return evidence != null && report.hasDivergedBefore(state.getImage(), evidence.acceptanceTimeMs())
                ? "the data directory of brokerId=" + brokerId
                        + " has metadata that a rollback of the controllers has lost, and the cluster has since continued with"
                        + " another directory or declared that broker lost; move this directory aside, and start on an empty one"
                : null;
    }
}
