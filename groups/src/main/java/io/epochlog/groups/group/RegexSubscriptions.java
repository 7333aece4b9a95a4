package io.epochlog.groups.group;

import com.google.re2j.Pattern;
import io.epochlog.groups.api.TopicFilter;
import io.epochlog.groups.common.RegexMatcher;
import io.epochlog.groups.common.TopicCatalog;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordHelpers;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.apache.kafka.coordinator.group.modern.consumer.ResolvedRegularExpression;

/**
 * Resolves the regular expressions of one KIP-848 group. Members with the same expression share its result, so it holds
 * the matching topics that all of them may describe. Kafka would apply the ACLs of one arbitrary member, every ten minutes.
 * ACLs are not logged: each heartbeat brings those of its member. Confined to the group thread.
 */
public final class RegexSubscriptions {
    private static final int INSTRUCTION_BYTES = 150;
    private static final int SET_ENTRY_BYTES = 50;

    private final GroupMachine machine;
    private final GroupContext context;
    private final Executor taskRunner;
    private final Map<String, Subscription> subscriptionsByRegex = new LinkedHashMap<>();
    private final Map<String, Subscriber> subscribersById = new HashMap<>();
    private final Set<String> changedMemberIds = new LinkedHashSet<>();
    private final Set<Subscription> changedSubscriptions = new LinkedHashSet<>();
    /** Those with a loaded member that has not yet sent a heartbeat, so that its ACLs are unknown. */
    private final Set<Subscription> incompleteSubscriptions = new LinkedHashSet<>();

    private long heapBytes;

    private record Subscriber(Subscription subscription, TopicFilter filter) {}

    private final class Subscription implements RegexMatcher.Job {
        private final Pattern pattern;
        private final Map<TopicFilter, Integer> memberCountsByFilter = new HashMap<>();
        private final SequencedSet<String> unmatchedNames = new LinkedHashSet<>();
        private final Set<String> matchingNames = new HashSet<>();
        private long chargedBytes;

        private Subscription(Pattern pattern) {
            this.pattern = pattern;
        }

        @Override
        public boolean hasUnmatchedNames() {
            return !unmatchedNames.isEmpty();
        }

        @Override
        public int matchNextName() {
            String name = unmatchedNames.removeFirst();
            if (pattern.matches(name)) {
                matchingNames.add(name);
            }
            return pattern.programSize() * name.length();
        }

        @Override
        public void handleCompletion() {
            taskRunner.execute(() -> changedSubscriptions.add(this));
        }

        private void addNames(Collection<String> names) {
            unmatchedNames.addAll(names);
            changedSubscriptions.add(this);
            context.getRegexMatcher().addJob(this);
        }

        private void addMembers(TopicFilter filter, int memberCount) {
            memberCountsByFilter.merge(
                    filter, memberCount, (first, second) -> first + second == 0 ? null : first + second);
        }

        private void setChargedBytes(long sizeBytes) {
            heapBytes += sizeBytes - chargedBytes;
            chargedBytes = sizeBytes;
        }
    }

    /** {@code taskRunner} runs a task as an operation of the group, which ends with {@link #updateResolutions}. */
    RegexSubscriptions(GroupMachine machine, GroupContext context, Executor taskRunner) {
        this.machine = machine;
        this.context = context;
        this.taskRunner = taskRunner;
    }

    /** Must precede a member's heartbeat, so that the heartbeat cannot assign it a topic that {@code filter} denies. */
    void registerMember(String memberId, String regex, TopicFilter filter) {
        Subscription subscription = subscriptionsByRegex.computeIfAbsent(regex, this::createSubscription);
        Subscriber subscriber = new Subscriber(subscription, filter);
        Subscriber previous = subscribersById.put(memberId, subscriber);
        if (subscriber.equals(previous)) {
            return;
        }
        subscription.addMembers(filter, 1);
        TopicFilter previousFilter = TopicFilter.ALLOW_ALL;
        if (previous != null && previous.subscription().equals(subscription)) {
            previousFilter = previous.filter();
            subscription.addMembers(previousFilter, -1);
        } else if (previous != null) {
            removeSubscriber(previous);
        }
        compareFilters(subscription, previousFilter, filter);
        updateResolutions();
        // The heartbeat can still be refused.
        changedMemberIds.add(memberId);
    }

    void observeRecord(CoordinatorRecord record) {
        if (record.key() instanceof ConsumerGroupMemberMetadataKey key && subscribersById.containsKey(key.memberId())) {
            changedMemberIds.add(key.memberId());
        }
    }

    void handleTopicChanges(TopicCatalog.Delta delta) {
        for (Subscription subscription : subscriptionsByRegex.values()) {
            for (String name : listNames(delta.deletedTopicIds(), delta.image())) {
                subscription.unmatchedNames.remove(name);
                subscription.matchingNames.remove(name);
            }
            subscription.addNames(listNames(delta.createdTopicIds(), machine.getTopics()));
        }
    }

    /** Logs the results that the last operation has changed. */
    public void updateResolutions() {
        for (String memberId : changedMemberIds) {
            Subscriber subscriber = Objects.requireNonNull(subscribersById.get(memberId));
            ConsumerGroupMember member = machine.findConsumerMember(memberId);
            String regex = subscriber.subscription().pattern.pattern();
            if (member == null || !regex.equals(member.subscribedTopicRegex())) {
                subscribersById.remove(memberId);
                removeSubscriber(subscriber);
            } else if (findResolvedNames(regex).isEmpty()) {
                changedSubscriptions.add(subscriber.subscription());
            }
        }
        changedMemberIds.clear();
        List<Subscription> completed =
                incompleteSubscriptions.stream().filter(this::hasAllFilters).toList();
        completed.forEach(incompleteSubscriptions::remove);
        changedSubscriptions.addAll(completed);
        changedSubscriptions.forEach(this::updateResolution);
        changedSubscriptions.clear();
    }

    long getHeapBytes() {
        return heapBytes;
    }

    void cancelAll() {
        subscriptionsByRegex.values().forEach(context.getRegexMatcher()::cancelJob);
    }

    private Subscription createSubscription(String regex) {
        Subscription subscription = new Subscription(RegexMatcher.compileRegex(regex));
        subscription.addNames(machine.getTopics().topicNames());
        return subscription;
    }

    private void removeSubscriber(Subscriber subscriber) {
        Subscription subscription = subscriber.subscription();
        subscription.addMembers(subscriber.filter(), -1);
        if (subscription.memberCountsByFilter.isEmpty()) {
            changedSubscriptions.add(subscription);
        } else {
            compareFilters(subscription, subscriber.filter(), TopicFilter.ALLOW_ALL);
        }
    }

    /** A result takes topics times filters to compute, so an ACL change that affects none of its topics must not cause that. */
    private void compareFilters(Subscription subscription, TopicFilter first, TopicFilter second) {
        if (subscription.hasUnmatchedNames()
                || (!first.equals(second)
                        && subscription.matchingNames.stream()
                                .anyMatch(name -> first.isTopicAllowed(name) != second.isTopicAllowed(name)))) {
            changedSubscriptions.add(subscription);
        }
    }

    private void updateResolution(Subscription subscription) {
        String regex = subscription.pattern.pattern();
        if (subscription.memberCountsByFilter.isEmpty()) {
            subscriptionsByRegex.remove(regex);
            incompleteSubscriptions.remove(subscription);
            subscription.setChargedBytes(0);
            context.getRegexMatcher().cancelJob(subscription);
            return;
        }
        subscription.setChargedBytes((long) INSTRUCTION_BYTES * subscription.pattern.programSize()
                + (long) SET_ENTRY_BYTES * (subscription.unmatchedNames.size() + subscription.matchingNames.size()));
        Optional<Set<String>> resolvedNames = findResolvedNames(regex);
        boolean incomplete = resolvedNames.isPresent() && !hasAllFilters(subscription);
        if (incomplete) {
            incompleteSubscriptions.add(subscription);
        }
        // Until all names are matched and all filters are known, ACLs can only narrow the logged result.
        Optional<Set<String>> candidates = incomplete || subscription.hasUnmatchedNames()
                ? resolvedNames
                : Optional.of(subscription.matchingNames);
        Optional<Set<String>> allowedNames = candidates.map(names -> names.stream()
                .filter(name -> subscription.memberCountsByFilter.keySet().stream()
                        .allMatch(filter -> filter.isTopicAllowed(name)))
                .collect(Collectors.toSet()));
        if (!allowedNames.equals(resolvedNames)
                && machine.findGroup() instanceof ConsumerGroup group
                && group.numSubscribedMembers(regex) > 0) {
            machine.applyResult(new CoordinatorResult<Void, CoordinatorRecord>(
                    List.of(GroupCoordinatorRecordHelpers.newConsumerGroupRegularExpressionRecord(
                            group.groupId(), regex, new ResolvedRegularExpression(allowedNames.orElseThrow(), 0, 0)))));
            // KAFKA-21409: also for an empty first result, since the member's earlier partitions need a new owner.
            machine.incrementGroupEpoch(group);
        }
    }

    private boolean hasAllFilters(Subscription subscription) {
        return !(machine.findGroup() instanceof ConsumerGroup group)
                || subscription.memberCountsByFilter.values().stream()
                                .mapToInt(Integer::intValue)
                                .sum()
                        >= group.numSubscribedMembers(subscription.pattern.pattern());
    }

    private Optional<Set<String>> findResolvedNames(String regex) {
        return machine.findGroup() instanceof ConsumerGroup group
                ? group.resolvedRegularExpression(regex).map(ResolvedRegularExpression::topics)
                : Optional.empty();
    }

    private static List<String> listNames(Collection<Uuid> topicIds, TopicCatalog topics) {
        return topicIds.stream()
                .map(topicId -> topics.topicMetadata(topicId).orElseThrow().name())
                .toList();
    }
}
