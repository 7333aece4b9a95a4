package io.epochlog.raft.common;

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
public record Membership(Map<Integer, Endpoint> endpoints, List<Integer> voterIds) {
    /** The size from which a quorum can grow, and the largest one of feature version 1. */
    public static final int SMALL_SIZE = 3;

    public static final int LARGE_SIZE = 5;

    public Membership {
        endpoints = Collections.unmodifiableMap(new TreeMap<>(endpoints));
        voterIds = List.copyOf(new TreeSet<>(voterIds));
        if (voterIds.isEmpty()
                || endpoints.size() > LARGE_SIZE
                || !endpoints.keySet().containsAll(voterIds)) {
            throw new IllegalArgumentException(
                    "voterIds=" + voterIds + " is invalid for memberIds=" + endpoints.keySet());
        }
    }

    public static Membership createWithoutLearners(Map<Integer, Endpoint> voters) {
        return new Membership(voters, List.copyOf(voters.keySet()));
    }

    public List<Integer> listMemberIds() {
        return List.copyOf(endpoints.keySet());
    }

    public List<Integer> listLearnerIds() {
        return endpoints.keySet().stream().filter(id -> !isVoter(id)).toList();
    }

    public boolean isVoter(int nodeId) {
        return voterIds.contains(nodeId);
    }

    public boolean hasSameIds(Membership other) {
        return voterIds.equals(other.voterIds) && endpoints.keySet().equals(other.endpoints.keySet());
    }

    /** Returns whether there are five members, which implies feature version 2. */
    public boolean isLarge() {
        return endpoints.size() > SMALL_SIZE;
    }

    public Membership replaceLearners(Map<Integer, Endpoint> learners) {
        Map<Integer, Endpoint> members = new TreeMap<>(endpoints);
        members.keySet().retainAll(voterIds);
        members.putAll(learners);
        return new Membership(members, voterIds);
    }

    public Membership promoteFirstLearner() {
        List<Integer> promotedIds = new ArrayList<>(voterIds);
        promotedIds.add(listLearnerIds().getFirst());
        return new Membership(endpoints, promotedIds);
    }
}
