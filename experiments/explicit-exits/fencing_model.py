#!/usr/bin/env python3
"""Explores every state of an ISR of two brokers, and checks that it counts as fenced only if it cannot acknowledge a write."""

import sys
from collections import deque
from typing import NamedTuple

MAX_INCARNATION = 4
MEMBER_INCARNATION = 2
WEAKENINGS = ["timeout", "closed-connection", "any-registration", "same-directory", "successor-report", "exit-without-token",
              "declaration-covers-predecessors", "all-members-replaced"]
ELECTION_WEAKENINGS = ["election-ignores-moves", "later-restart-clears-move", "stop-recorded-while-serving",
                       "stop-record-of-any-process"]


class Broker(NamedTuple):
    running: frozenset = frozenset([MEMBER_INCARNATION])  # the incarnations whose processes run
    informed: frozenset = frozenset()  # those that have applied the deletion
    exit_reports: frozenset = frozenset([1])  # sent; each can arrive late, repeatedly or never
    latest: int = MEMBER_INCARNATION
    ended_range: tuple = (0, 1)  # the controller's evidence, as in IncarnationRange
    has_member_report: bool = False
    running_on_latest_host: frozenset = frozenset([MEMBER_INCARNATION])
    stop_records: frozenset = frozenset([1])  # the incarnations whose stop is on some disk or copy
    moved_incarnation: int = 0  # the latest that began on another host while its predecessor was not known to have ended

    def add_evidence(self, start, end):
        own_start, own_end = self.ended_range
        adjoins = start <= own_end and own_start <= end
        return self._replace(ended_range=(min(start, own_start), max(end, own_end)) if adjoins else max(self.ended_range, (start, end)))


def list_steps(broker, weakening):
    latest = broker.latest
    latest_ended = broker.add_evidence(latest, latest + 1)
    for incarnation in broker.running:
        stopped = broker._replace(
            running=broker.running - {incarnation}, running_on_latest_host=broker.running_on_latest_host - {incarnation})
        yield f"{incarnation} dies with its watchdog", stopped
        yield f"{incarnation} is killed", stopped._replace(exit_reports=broker.exit_reports | {incarnation})
        stopping = broker if weakening == "stop-recorded-while-serving" else stopped
        yield f"{incarnation} records its stop", stopping._replace(stop_records=broker.stop_records | {incarnation})
        is_member = incarnation == MEMBER_INCARNATION or weakening == "successor-report"
        yield f"{incarnation} reports the deletion", broker._replace(
            informed=broker.informed | {incarnation}, has_member_report=broker.has_member_report or is_member)
    for incarnation in broker.exit_reports:
        if incarnation == latest or weakening == "exit-without-token":
            yield f"the exit report of {incarnation} arrives", latest_ended
    if weakening in ("timeout", "closed-connection"):
        yield weakening, latest_ended
    if latest not in broker.running:
        yield "declare-lost", broker.add_evidence(0, latest + 1) if weakening == "declaration-covers-predecessors" else latest_ended
    if not broker.running - {latest}:
        yield "declare-stopped", broker.add_evidence(0, latest)._replace(moved_incarnation=0)
    if latest < MAX_INCARNATION:
        successor = {"latest": latest + 1, "running": broker.running | {latest + 1}, "running_on_latest_host": frozenset([latest + 1])}
        if not broker.running_on_latest_host:  # otherwise the peer port is in use
            yield "unproven restart on the same host", broker._replace(
                **successor, moved_incarnation=0 if weakening == "later-restart-clears-move" else broker.moved_incarnation)
        if latest not in broker.running:
            yield "proven restart", latest_ended._replace(**successor)
        if latest in broker.stop_records or weakening == "stop-record-of-any-process":
            yield "start on another host with a stop record", latest_ended._replace(**successor)
        if latest not in range(*broker.ended_range):
            successor["moved_incarnation"] = latest + 1
        yield "start on an empty disk", (latest_ended if weakening == "any-registration" else broker)._replace(**successor)
        yield "start on a copy", (latest_ended if weakening == "same-directory" else broker)._replace(**successor)


def is_fenced(brokers, weakening):
    if weakening == "all-members-replaced" and all(broker.latest > MEMBER_INCARNATION for broker in brokers):
        return True
    return any(broker.has_member_report or MEMBER_INCARNATION in range(*broker.ended_range) for broker in brokers)


def is_election_allowed(brokers, weakening):
    """A recovery election on the reports of both members' successors."""
    return all(broker.latest > MEMBER_INCARNATION for broker in brokers) and (
        weakening == "election-ignores-moves" or any(broker.moved_incarnation <= MEMBER_INCARNATION for broker in brokers))


def find_violation(weakening):
    """Returns the number of explored states, and the shortest violating trace or None."""
    traces = {(Broker(), Broker()): []}
    queue = deque(traces)
    while queue:
        brokers = queue.popleft()
        if not all(MEMBER_INCARNATION in broker.running - broker.informed for broker in brokers):
            continue  # this ISR never acknowledges a write again
        if is_fenced(brokers, weakening) or is_election_allowed(brokers, weakening):
            return len(traces), traces[brokers]
        for index, broker in enumerate(brokers):
            for step_name, next_broker in list_steps(broker, weakening):
                next_brokers = brokers[:index] + (next_broker,) + brokers[index + 1:]
                if next_brokers not in traces:
                    traces[next_brokers] = [*traces[brokers], f"broker {index}: {step_name}"]
                    queue.append(next_brokers)
    return len(traces), None


failure_count = 0
for variant in [None, *WEAKENINGS, *ELECTION_WEAKENINGS]:
    state_count, trace = find_violation(variant)
    print(f"{variant or 'the rule'}: {state_count} states, {'; '.join(trace) if trace else 'no violation'}")
    failure_count += (trace is None) != (variant is None)
sys.exit(failure_count > 0)
