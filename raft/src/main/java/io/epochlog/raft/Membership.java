package io.epochlog.raft;

import io.epochlog.runtime.network.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The controllers that a log names. It takes effect as soon as a log holds it, committed or not.
 *
 * @param endpoints the voters, and the learners, which copy the log until the leader makes them voters
 */
record Membership(Map<Integer, Endpoint> endpoints, List<Integer> voterIds) {
    /** The size from which a quorum can grow, and the largest one of feature version 1. */
    static final int SMALL_SIZE = 3;

    static final int LARGE_SIZE = 5;

    Membership {
        endpoints = Collections.unmodifiableMap(new TreeMap<>(endpoints));
        voterIds = List.copyOf(new TreeSet<>(voterIds));
        if (voterIds.isEmpty()
                || endpoints.size() > LARGE_SIZE
                || !endpoints.keySet().containsAll(voterIds)) {
            throw new IllegalArgumentException(
                    "voterIds=" + voterIds + " is invalid for memberIds=" + endpoints.keySet());
        }
    }

    static Membership createWithoutLearners(Map<Integer, Endpoint> voters) {
        return new Membership(voters, List.copyOf(voters.keySet()));
    }

    List<Integer> listMemberIds() {
        return List.copyOf(endpoints.keySet());
    }

    List<Integer> listLearnerIds() {
        return endpoints.keySet().stream().filter(id -> !isVoter(id)).toList();
    }

    boolean isVoter(int nodeId) {
        return voterIds.contains(nodeId);
    }

    boolean hasSameIds(Membership other) {
        return voterIds.equals(other.voterIds) && endpoints.keySet().equals(other.endpoints.keySet());
    }

    /** Returns whether there are five members, which implies feature version 2. */
    boolean isLarge() {
        return endpoints.size() > SMALL_SIZE;
    }

    Membership replaceLearners(Map<Integer, Endpoint> learners) {
        Map<Integer, Endpoint> members = new TreeMap<>(endpoints);
        members.keySet().retainAll(voterIds);
        members.putAll(learners);
        return new Membership(members, voterIds);
    }

    Membership promoteFirstLearner() {
        List<Integer> promotedIds = new ArrayList<>(voterIds);
        promotedIds.add(listLearnerIds().getFirst());
        return new Membership(endpoints, promotedIds);
    }
}
