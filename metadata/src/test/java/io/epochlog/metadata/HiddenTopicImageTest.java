package io.epochlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.metadata.MetadataRecord.PutTopic;
import io.epochlog.metadata.MetadataRecord.RemoveTopic;
import io.epochlog.metadata.setting.TopicConfig;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class HiddenTopicImageTest {
    private static final UUID TOPIC_ID = new UUID(5, 5);
    private static final UUID SUCCESSOR_ID = new UUID(1, 1);
    private static final UUID ALIAS_ID = new UUID(9, 9);

    private MetadataImage image = MetadataImage.EMPTY;

    @Test
    void keepsHiddenTopicApartFromItsSuccessor() {
        hideAndRecreateTopic();

        assertThat(image.findTopic("events").id()).isEqualTo(SUCCESSOR_ID);
        assertThat(image.listVisibleTopics()).extracting(Topic::id).containsExactly(SUCCESSOR_ID);
        assertThat(image.listHiddenTopics()).extracting(Topic::id).containsExactly(TOPIC_ID);
        assertThat(image.findVisibleTopic(TOPIC_ID)).isNull();
        assertThat(image.isDeletedForClients(TOPIC_ID)).isTrue();
        assertThat(image.isTopicDeleted(TOPIC_ID)).isFalse();

        applyRecord(new RemoveTopic(TOPIC_ID));

        assertThat(image.findTopic("events").id()).isEqualTo(SUCCESSOR_ID);
        assertThat(image.listHiddenTopics()).isEmpty();
        assertThat(image.isTopicDeleted(TOPIC_ID)).isTrue();
    }

    @Test
    void findsRenamedTopicOnlyByItsAlias() {
        hideAndRecreateTopic();
        applyRecord(
                new PutTopic(TOPIC_ID, "restored", TopicConfig.DEFAULTS, 0, UndeleteState.NONE.withAlias(ALIAS_ID)));
        applyRecord(new PutTopic(TOPIC_ID, "restored", TopicConfig.DEFAULTS));

        assertThat(image.findTopic("events").id()).isEqualTo(SUCCESSOR_ID);
        assertThat(image.findVisibleTopic(ALIAS_ID)).isEqualTo(image.findTopic("restored"));
        assertThat(image.findTopic("restored").id()).isEqualTo(TOPIC_ID);
        assertThat(image.isDeletedForClients(TOPIC_ID)).isTrue();
        assertThat(image.isDeletedForClients(ALIAS_ID)).isFalse();

        applyRecord(new RemoveTopic(TOPIC_ID));

        assertThat(image.isTopicDeleted(ALIAS_ID)).isTrue();
    }

    private void hideAndRecreateTopic() {
        applyRecord(new PutTopic(TOPIC_ID, "events", TopicConfig.DEFAULTS));
        applyRecord(new PutTopic(TOPIC_ID, "events", TopicConfig.DEFAULTS, 0, UndeleteState.NONE.withDeletion(2, 100)));
        assertThat(image.findTopic("events")).isNull();
        applyRecord(new PutTopic(SUCCESSOR_ID, "events", TopicConfig.DEFAULTS));
    }

    /** Each image must also survive a snapshot. */
    private void applyRecord(MetadataRecord record) {
        MetadataImage next = image.applyRecords(image.getIndex() + 1, List.of(record));
        image = MetadataImage.EMPTY.applyRecords(next.getIndex(), next.toRecords());
        assertThat(image.findTopic("events")).isEqualTo(next.findTopic("events"));
        assertThat(image.listHiddenTopics()).isEqualTo(next.listHiddenTopics());
    }
}
