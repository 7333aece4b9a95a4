package io.epochlog.groups;

/** What the groups of one broker need from the group thread. */
interface GroupContext extends OffsetsLogContext {
    KafkaShardFactory getFactory();

    MemberMemory getMemberMemory();

    SessionClock getSessionClock();

    RegexMatcher getRegexMatcher();
}
