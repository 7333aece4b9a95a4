package io.epochlog.groups.group;

import io.epochlog.groups.common.MemberMemory;
import io.epochlog.groups.common.RegexMatcher;
import io.epochlog.groups.common.SessionClock;
import io.epochlog.groups.kafka.KafkaShardFactory;
import io.epochlog.groups.log.OffsetsLogContext;

/** What the groups of one broker need from the group thread. */
public interface GroupContext extends OffsetsLogContext {
    KafkaShardFactory getFactory();

    MemberMemory getMemberMemory();

    SessionClock getSessionClock();

    RegexMatcher getRegexMatcher();
}
