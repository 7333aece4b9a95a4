package io.epochlog.groups.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.junit.jupiter.api.Test;

class LiveRecordsTest {
    private static final CoordinatorRecord CLASSIC_GROUP =
            createRecord(new GroupMetadataKey().setGroup("billing"), new GroupMetadataValue());
    private static final CoordinatorRecord GROUP_EPOCH =
            createRecord(new ConsumerGroupMetadataKey().setGroupId("billing"), new ConsumerGroupMetadataValue());
    private static final CoordinatorRecord MEMBER = createRecord(
            new ConsumerGroupMemberMetadataKey().setGroupId("billing").setMemberId("member"),
            new ConsumerGroupMemberMetadataValue());

    private final LiveRecords liveRecords = new LiveRecords();

    @Test
    void listsRecordsInReplayOrder() {
        assertThat(applyRecords(MEMBER, GROUP_EPOCH, MEMBER)).containsExactly(GROUP_EPOCH, MEMBER);
        assertThat(liveRecords.getSizeBytes()).isEqualTo(20);
    }

    @Test
    void keepsOneGroupTypeWithoutTombstones() {
        assertThat(applyRecords(GROUP_EPOCH, MEMBER, CLASSIC_GROUP)).containsExactly(CLASSIC_GROUP);
        assertThat(applyRecords(GROUP_EPOCH)).containsExactly(GROUP_EPOCH);
    }

    @Test
    void tombstonesLeaveNothing() {
        assertThat(applyRecords(
                        GROUP_EPOCH,
                        CoordinatorRecord.tombstone(GROUP_EPOCH.key()),
                        CoordinatorRecord.tombstone(MEMBER.key())))
                .isEmpty();
        assertThat(liveRecords.getSizeBytes()).isZero();
    }

    private List<CoordinatorRecord> applyRecords(CoordinatorRecord... records) {
        Arrays.stream(records).forEach(record -> liveRecords.applyRecord(record, 10));
        return liveRecords.listEntries().stream()
                .map(LiveRecords.Entry::getRecord)
                .toList();
    }

    private static CoordinatorRecord createRecord(ApiMessage key, ApiMessage value) {
        return CoordinatorRecord.record(key, new ApiMessageAndVersion(value, (short) 0));
    }
}
