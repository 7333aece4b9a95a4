package io.epochlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class MetadataHistoryTest {
    private final MetadataImage backup = activateController(MetadataImage.EMPTY, 11, 5);

    @Test
    void higherIndexOfAnotherBranchIsNoDescendant() {
        MetadataImage current = backup.applyRecords(8, List.of());
        MetadataImage restored = activateController(backup, 22, 100);
        assertThat(restored.descendsFrom(backup)).isTrue();
        assertThat(restored.descendsFrom(current)).isFalse();
        assertThat(backup.descendsFrom(current)).isFalse();
        assertThat(restored.descendsFrom(activateController(backup, 33, 6))).isFalse();
        assertThat(MetadataImage.EMPTY.applyRecords(100, restored.toRecords()).getHistory())
                .isEqualTo(restored.getHistory());
    }

    @Test
    void generationDescendsFromEveryEarlierOne() {
        MetadataImage recovered = MetadataImage.EMPTY.applyRecords(Generations.getFirstIndex(1), List.of());
        assertThat(recovered.descendsFrom(backup)).isTrue();
        assertThat(backup.descendsFrom(recovered)).isFalse();
    }

    @Test
    void boundsItsActivationsAndAcceptsOlderImages() {
        MetadataImage image = backup;
        for (int count = 0; count < MetadataHistory.MAX_ACTIVATION_COUNT + 5; count++) {
            image = activateController(image, 100 + count, image.getIndex() + 1);
        }
        assertThat(image.getHistory().activations()).hasSize(MetadataHistory.MAX_ACTIVATION_COUNT);
        assertThat(image.descendsFrom(backup)).isTrue();
        assertThat(image.descendsFrom(99, image.getIndex() - 1)).isFalse();
    }

    @Test
    void foreignImageIsAbandonedOnlyIfItLacksTheAcceptance() {
        MetadataImage accepted = acceptBroker(activateController(backup, 22, 6));
        GenerationHistory history = accepted.getGenerationHistory();
        MetadataImage sibling = activateController(backup, 33, 6);

        assertThat(history.isAbandoned(1, backup.getStamp())).isFalse();
        assertThat(history.isAbandoned(1, activateController(accepted, 44, 9).getStamp()))
                .isFalse();
        assertThat(history.isAbandoned(1, backup.applyRecords(9, List.of()).getStamp()))
                .isTrue();
        assertThat(history.isAbandoned(1, sibling.getStamp())).isTrue();
        assertThat(history.isAbandoned(1, activateController(sibling, 44, 9).getStamp()))
                .isTrue();
        assertThat(history.isAbandoned(2, sibling.getStamp())).isFalse();
    }

    @Test
    void imageBeforeTheRetainedActivationsIsAbandonedOnlyAfterALaterAcceptance() {
        MetadataImage image = acceptBroker(backup);
        for (int count = 0; count < MetadataHistory.MAX_ACTIVATION_COUNT; count++) {
            image = activateController(image, 100 + count, image.getIndex() + 1);
        }

        assertThat(image.getGenerationHistory().isAbandoned(1, backup.getStamp()))
                .isFalse();
        assertThat(acceptBroker(image).getGenerationHistory().isAbandoned(1, backup.getStamp()))
                .isTrue();
    }

    @Test
    void foreignImageThatRetainsItsDivergenceIsAbandoned() {
        assertThat(isAbandonedAfterActivations(MetadataHistory.MAX_ACTIVATION_COUNT))
                .isTrue();
    }

    /** The image no longer shows that it lacks the acceptance, so the controllers halt for it. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void foreignImageThatHasPrunedItsDivergenceIsAbandoned() {
        assertThat(isAbandonedAfterActivations(MetadataHistory.MAX_ACTIVATION_COUNT + 1))
                .isTrue();
    }

    /** Elections have waited for the first disk, so it can hold the only copy of records, and must not be emptied. */
    @Test
    void prunedImageWithTheAcceptanceHasTheStampOfOneWithout() {
        MetadataImage accepted = acceptBroker(activateController(backup, 22, 6));
        MetadataImage descendant = addActivations(accepted, MetadataHistory.MAX_ACTIVATION_COUNT);
        MetadataImage sibling = addActivations(activateController(backup, 33, 6), MetadataHistory.MAX_ACTIVATION_COUNT);

        assertThat(descendant.getStamp()).isEqualTo(sibling.getStamp());
        assertThat(accepted.getGenerationHistory().isAbandoned(1, descendant.getStamp()))
                .isFalse();
    }

    private boolean isAbandonedAfterActivations(int activationCount) {
        return acceptBroker(activateController(backup, 22, 6))
                .getGenerationHistory()
                .isAbandoned(1, addActivations(backup, activationCount).getStamp());
    }

    private static MetadataImage addActivations(MetadataImage firstImage, int activationCount) {
        MetadataImage image = firstImage;
        for (int count = 0; count < activationCount; count++) {
            image = activateController(image, 100 + count, image.getIndex() + 1);
        }
        return image;
    }

    private static MetadataImage acceptBroker(MetadataImage image) {
        return image.applyRecords(
                image.getIndex(),
                List.of(new MetadataRecord.SetAcceptance(1, image.getHistory().getActivationNumber())));
    }

    private static MetadataImage activateController(MetadataImage image, long activationId, long index) {
        return image.applyRecords(
                index,
                List.of(new MetadataRecord.BeginActivation(
                        activationId, image.getIndex(), image.getHistory().getActivationNumber() + 1)));
    }
}
