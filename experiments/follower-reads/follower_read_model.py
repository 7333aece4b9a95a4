#!/usr/bin/env python3
"""Randomized model of rules F2 to F4 of docs/internals/follower-reads.md. Usage: as tiered_storage_model.py.

The consumer may ask any follower at any time, so no result depends on the leader's redirection (F1). Replicas miss
elections and deletions, and each step of a lease is delayed. The model has no clock. A deletion of the topic is a forced
election that keeps no record. The leader's own answers are assumed correct. Not modelled: transactions and compaction.
"""
import collections
import dataclasses
import pathlib
import random
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent / "tiered-storage"))
from tiered_storage_model import check_variants, count_common_prefix, require_invariant

STEP_COUNT, REPLICA_COUNT, FORCED_GAP = 2000, 4, 10**4
WEAKENED_RULES = {
    "serve_to_log_end": "F2", "ignore_lease_high_watermark": "F2",
    "skip_gaps": "F3", "ignore_lease_start": "F3",
    "reuse_earlier_lease": "F4", "share_lease_in_flight": "F4", "lease_from_unconfirmed_leader": "F4",
    "lease_before_epoch_commit": "F4", "success_before_fencing": "F4",
}

Record = collections.namedtuple("Record", "offset epoch previous_id")
Lease = collections.namedtuple("Lease", "epoch start_offset visible_start_offset high_watermark")


@dataclasses.dataclass(eq=False)
class Replica:
    """`high_watermark` is an index of `log`. `joined_epoch` is the last epoch for which the log was truncated."""
    epoch: int = 1
    joined_epoch: int = 1
    log: tuple = ()
    high_watermark: int = 0
    last_lease: Lease = None
    lease_request: "LeaseRequest" = None


@dataclasses.dataclass(eq=False)
class Epoch:
    leader: Replica
    members: list
    min_offset: int
    visible_start_offset: int
    is_committed: bool = False


@dataclasses.dataclass(eq=False)
class LeaseRequest:
    """`unprobed_members` is None until the leader has received the request."""
    epoch: int
    unprobed_members: list = None
    is_answered: bool = False
    lease: Lease = None


@dataclasses.dataclass(eq=False)
class Fetch:
    """The last three fields are what operators and producers had been told when the request arrived."""
    follower: Replica
    epoch: int
    removed_records: frozenset
    committed: tuple
    undeleted_epoch: int
    lease_request: LeaseRequest = None


def get_end_offset(log):
    return log[-1].offset + 1 if log else 0


def get_last_id(log):
    return log[-1][:2] if log else None


class Model:
    def __init__(self, variant, seed, counters):
        self.variant, self.random, self.counters = variant, random.Random(seed), counters
        self.replicas = [Replica() for _ in range(REPLICA_COUNT)]
        self.epochs, self.epoch = {1: Epoch(self.replicas[0], self.replicas[:3], 0, 0)}, 1
        self.isolated_replicas, self.committed, self.ever_committed = [], (), set()
        self.removed_records, self.deleted_records, self.undeleted_epoch = set(), set(), 0
        self.consumer_epoch, self.consumed, self.fetch = 1, (), None

    @property
    def current(self):
        return self.epochs[self.epoch]

    def refresh_metadata(self, replica):
        if replica not in self.isolated_replicas and replica.epoch != self.epoch:
            replica.epoch, replica.lease_request, replica.last_lease = self.epoch, None, None

    def change_network(self, replica):
        """Heals the network, or disconnects the leader, a follower and the consumer from the controller."""
        self.isolated_replicas = [self.current.leader, replica] if self.random.random() < 0.5 else []

    def begin_epoch(self, leader, min_offset, visible_start_offset):
        members = [replica for replica in self.replicas if replica not in self.isolated_replicas]
        self.epoch += 1
        self.epochs[self.epoch] = Epoch(leader, members, min_offset, visible_start_offset)
        self.refresh_metadata(leader)
        leader.joined_epoch = self.epoch
        # R9: a leader's log has no record that a forced election removed.
        leader.log = leader.log[:next((i for i, r in enumerate(leader.log) if r in self.removed_records), None)]
        leader.high_watermark = min(leader.high_watermark, len(leader.log))

    def is_electable(self, replica):
        return replica not in self.isolated_replicas and replica in self.current.members and self.current.is_committed

    def elect_leader(self, replica):
        if self.is_electable(replica):
            self.begin_epoch(replica, self.current.min_offset, self.current.visible_start_offset)

    def fence_epochs(self):
        """WriteFencing: returns whether one member of each possible ISR has left its epoch."""
        if self.variant == "success_before_fencing":
            return True
        member = next((replica for replica in self.current.members if replica not in self.isolated_replicas), None)
        if member is not None and self.current.is_committed:
            member.epoch, member.lease_request = self.epoch + 1, None
        return member is not None and self.current.is_committed

    def force_election(self, replica, max_kept_count=sys.maxsize):
        if replica in self.isolated_replicas or not self.fence_epochs():
            return
        kept_count = min(max_kept_count, count_common_prefix(replica.log, self.committed))
        self.removed_records.update(self.committed[kept_count:])
        self.committed = replica.log = replica.log[:kept_count]
        self.begin_epoch(replica, self.current.min_offset + FORCED_GAP,
                         min(self.current.visible_start_offset, get_end_offset(self.committed)))

    def delete_topic(self, replica):
        self.force_election(replica, 0)

    def delete_records(self, _):
        leader = self.current.leader
        if leader not in self.isolated_replicas and self.current.is_committed:
            deleted = self.committed[:max(0, leader.high_watermark - self.random.randint(0, 3))]
            self.current.visible_start_offset = max(self.current.visible_start_offset, get_end_offset(deleted))
            self.deleted_records.update(deleted)

    def undelete_records(self, replica):
        if self.is_electable(replica) and self.fence_epochs():
            self.begin_epoch(replica, self.current.min_offset, 0)
            self.deleted_records, self.undeleted_epoch = set(), self.epoch

    def append_record(self, replica):
        epoch = self.epochs[replica.epoch]
        if epoch.leader is replica:
            offset = max(get_end_offset(replica.log), epoch.min_offset)
            replica.log += (Record(offset, replica.epoch, get_last_id(replica.log)),)

    def replicate_records(self, follower):
        epoch = self.epochs[follower.epoch]
        leader = epoch.leader
        if leader is follower or leader.epoch != follower.epoch:
            return
        common_count = count_common_prefix(follower.log, leader.log)
        follower.high_watermark = min(follower.high_watermark, common_count)
        follower.log = leader.log[:common_count + self.random.randint(0, 6)]
        follower.joined_epoch = follower.epoch
        follower.high_watermark = min(
            len(follower.log), leader.high_watermark if self.random.random() < 0.5 else follower.high_watermark)
        held_count = min(len(member.log) for member in epoch.members)
        if (epoch is self.current and held_count > 0 and leader.log[held_count - 1].epoch == self.epoch
                and all(member.epoch == member.joined_epoch == self.epoch for member in epoch.members)):
            epoch.is_committed, leader.high_watermark, self.committed = True, held_count, leader.log[:held_count]
            self.ever_committed.update(self.committed)

    def validate_position(self, _):
        """The leader reports the exact divergence. The application can also seek backward."""
        if not self.isolated_replicas:
            self.consumed = self.committed[:count_common_prefix(self.consumed, self.committed)]
            self.consumer_epoch, self.fetch = self.epoch, None

    def fetch_from_leader(self, _):
        if not self.isolated_replicas:
            self.validate_position(None)
            self.consumed = self.committed[:max(0, len(self.consumed) + self.random.choice((-3, 1, 4, 100)))]

    def restart_consumer(self, _):
        """librdkafka does not validate a stored position until the epoch increases again."""
        if not self.isolated_replicas:
            self.consumer_epoch, self.fetch = self.epoch, None

    def begin_fetch(self, follower):
        if self.fetch is not None and self.random.random() < 0.8:
            return
        self.fetch = None
        if (self.epochs[follower.epoch].leader is follower or follower.joined_epoch != follower.epoch
                or follower.epoch != self.consumer_epoch):
            return
        self.fetch = Fetch(follower, follower.epoch, frozenset(self.removed_records | self.deleted_records),
                           self.committed, self.undeleted_epoch)
        if self.variant == "reuse_earlier_lease" and follower.last_lease is not None:
            self.fetch.lease_request = LeaseRequest(follower.epoch, [], True, follower.last_lease)
        elif self.variant == "share_lease_in_flight":
            self.fetch.lease_request = follower.lease_request

    def advance_lease(self, follower):
        """Takes one step: the follower's request, its arrival, one probe, the leader's answer, or its arrival."""
        request = follower.lease_request
        if request is None:
            if self.fetch is not None and self.fetch.follower is follower and self.fetch.lease_request is None:
                self.fetch.lease_request = follower.lease_request = LeaseRequest(follower.epoch)
            return
        epoch = self.epochs[request.epoch]
        if request.is_answered:
            follower.lease_request, follower.last_lease = None, request.lease
            if request.lease is not None and self.variant != "ignore_lease_high_watermark":
                follower.high_watermark = max(follower.high_watermark, request.lease.high_watermark)
        elif request.unprobed_members is None:
            request.unprobed_members = [] if self.variant == "lease_from_unconfirmed_leader" else list(epoch.members)
        elif request.unprobed_members:
            request.is_answered = request.unprobed_members.pop().epoch != request.epoch
        else:
            request.is_answered = True
            if (epoch.leader.epoch == request.epoch and follower in epoch.members
                    and (epoch.is_committed or self.variant == "lease_before_epoch_commit")
                    and epoch.leader.high_watermark <= len(follower.log)):
                visible_offset = 0 if self.variant == "ignore_lease_start" else epoch.visible_start_offset
                start_offset = max(visible_offset, 0 if self.variant == "skip_gaps" else epoch.min_offset)
                request.lease = Lease(request.epoch, start_offset, visible_offset, epoch.leader.high_watermark)

    def answer_fetch(self, _):
        fetch = self.fetch
        if fetch is None or fetch.lease_request is None or fetch.lease_request is fetch.follower.lease_request:
            return
        self.fetch, follower, lease, offset = None, fetch.follower, fetch.lease_request.lease, get_end_offset(self.consumed)
        visible = follower.log if self.variant == "serve_to_log_end" else follower.log[:follower.high_watermark]
        if lease is None or follower.epoch != fetch.epoch or not lease.start_offset <= offset <= get_end_offset(visible):
            self.counters["refusals"] += 1
            return
        require_invariant(all(record in visible or record in self.removed_records for record in fetch.committed),
                          "the high watermark omits a record that was committed before the request")
        require_invariant(lease.visible_start_offset == 0 or lease.epoch >= fetch.undeleted_epoch,
                          "the log start precedes an undeletion that had succeeded before the request")
        if offset < get_end_offset(visible):
            self.deliver_record(fetch, next(record for record in visible if record.offset >= offset))

    def deliver_record(self, fetch, record):
        require_invariant(record in self.ever_committed, "an uncommitted record was delivered")
        require_invariant(record.previous_id == get_last_id(self.consumed), "a divergence was not reported")
        # An undeletion during the request may have restored the record.
        require_invariant(record not in fetch.removed_records or self.undeleted_epoch > fetch.undeleted_epoch,
                          "a record was delivered whose removal had succeeded before the request")
        self.consumed += (record,)
        self.counters["deliveries"] += 1

    def run_steps(self, verbose=False):
        weights = {
            self.replicate_records: 30, self.advance_lease: 90, self.append_record: 10, self.begin_fetch: 12,
            self.answer_fetch: 8, self.refresh_metadata: 8, self.fetch_from_leader: 2, self.validate_position: 1,
            self.restart_consumer: 1, self.delete_records: 0.7, self.undelete_records: 0.2, self.elect_leader: 0.4,
            self.force_election: 0.3, self.delete_topic: 0.1, self.change_network: 0.8}
        seed_weights = [weight * self.random.choice((0.3, 1, 1, 3)) for weight in weights.values()]
        for step, action in enumerate(self.random.choices(list(weights), seed_weights, k=STEP_COUNT)):
            index = self.random.randrange(REPLICA_COUNT)
            if verbose:
                print(step, action.__name__, index, f"epoch={self.epoch} position={get_end_offset(self.consumed)}")
            action(self.replicas[index])


if __name__ == "__main__":
    sys.exit(check_variants(Model, WEAKENED_RULES))
