#!/usr/bin/env python3
"""Rule S18: two histories of commit_marker_model.py on one bucket. Usage is as for tiered_storage_model.py.

A copy of the cluster starts with a new activation, with or without a recovery. An operator runs `cluster claim-bucket` at random,
also while the other history runs. In two thirds of the seeds, histories are stopped for longer than the watch period. Each request to the
bucket is a step of its own. Not modelled: a recovery after the fork, a leader that continues from the bucket, more than two
histories, and a listing that is not atomic.
"""
import collections
import copy
import random
import sys

from commit_marker_model import MarkerModel
from tiered_storage_model import EMPTY_POINTER, check_variants, require_invariant

STEP_COUNT, RENEWAL_STEPS, WATCH_STEPS = 4000, 60, 300
WEAKENED_RULES = {
    "no_claims": "S18", "deletion_ignores_readers": "S18", "no_watch": "S18", "no_renewal": "S18",
    "no_claim_after_marker": "S18", "foreign_claims_expire": "S18", "diverged_marker_is_ignored": "S18",
    "markers_checked_once": "S18",
}
Claim = collections.namedtuple("Claim", "index step activation is_writer")


class History(MarkerModel):
    def __init__(self, variant, seed, counters, world):
        super().__init__(variant, seed, counters)
        self.world, self.tasks, self.own_attempts = world, [], {EMPTY_POINTER.attempt_id}
        # The last index of each earlier activation.
        self.activation, self.ancestors = world.random.random(), {}
        self.seen_claims, self.change_steps, self.release_step = set(), {}, None
        self.is_writer, self.has_claimed, self.is_stopped, self.claimed_index = False, False, False, 0

    def begin_activation(self):
        self.ancestors[self.activation], self.activation = self.image.index, self.world.random.random()
        self.is_writer = False
        self.change_image()

    def list_blocking_claims(self):
        """Returns the claims of other activations, split into blocking and expired ones."""
        others = {claim for claim in self.world.claims if claim.activation != self.activation}
        for claim in others - self.seen_claims:
            self.change_steps[claim.activation], self.release_step = self.world.step, None
        self.seen_claims = others
        watch_start = self.world.step - (0 if self.variant == "no_watch" else WATCH_STEPS)
        foreign = {claim.activation for claim in others if claim.index > self.ancestors.get(claim.activation, -1)}
        if self.variant == "foreign_claims_expire" or (self.release_step is not None and self.release_step <= watch_start):
            foreign = set()
        expired = {claim for claim in others if claim.activation not in foreign and self.change_steps[claim.activation] <= watch_start}
        return others - expired, expired

    def renew_claim(self):
        """Returns whether this history may write, and whether it may delete."""
        if self.variant == "no_claims":
            self.is_writer = self.has_claimed = True
            return True, True
        is_writer = not any(claim.is_writer for claim in self.list_blocking_claims()[0])
        own_claim = Claim(self.image.index, self.world.step, self.activation, is_writer)
        yield
        self.world.claims.add(own_claim)
        self.has_claimed, self.claimed_index = True, max(self.claimed_index, own_claim.index)
        yield
        if own_claim.activation != self.activation:
            return False, False
        blocking, expired = self.list_blocking_claims()
        self.is_writer = is_writer = is_writer and not any(claim.is_writer for claim in blocking)
        obsolete = {claim for claim in self.world.claims if claim.activation == self.activation and claim < own_claim
                    and (own_claim.is_writer or not claim.is_writer)}
        self.requests.append((self.world.delete_claims, obsolete | expired if is_writer else obsolete))
        if is_writer and expired and self.release_step is not None:
            self.world.released_histories.add(id(self))
        return is_writer, is_writer and (not blocking or self.variant == "deletion_ignores_readers")

    def begin_upload(self, replica):
        if replica.is_leader() and replica.led_epoch not in self.checked_epochs:
            newest = max(self.markers)
            # This model has no pointer to a prefix of a root. The product supersedes such a marker once it has adopted that prefix (S19).
            if not self.is_writer or (newest > self.image.latest and not self.matches_log(newest, replica.log)
                                      and self.variant != "diverged_marker_is_ignored"):
                return
        # The fraction is the attempt's nonce.
        replica.sequence = replica.sequence or self.world.random.random()
        super().begin_upload(replica)

    def adopt_newest_marker(self, replica):
        newest = max(self.markers)
        if self.matches_log(newest, replica.log):
            super().adopt_newest_marker(replica)
            if newest == self.image.latest and newest.attempt_id[0] >= self.image.epoch and newest.attempt_id not in self.own_attempts:
                # The product numbers its attempts above the parent's. Here that takes a new epoch.
                self.change_image(epoch=newest.attempt_id[0] + 1)
                replica.image = self.image

    def commit_pointer(self, attempt):
        self.own_attempts.add(attempt.pointer.attempt_id)
        super().commit_pointer(attempt)

    def upload_backup(self, replica):
        if replica.is_leader() and replica.led_epoch in self.checked_epochs and len(self.tasks) < 3:
            self.tasks.append(self.make_durable(replica.image))

    def make_durable(self, image):
        if (yield from self.renew_claim())[0] and (max(self.markers) <= image.latest or self.variant == "markers_checked_once"):
            if self.world.has_stopped and self.random.random() < 0.1:
                self.is_stopped = True
            yield
            self.markers.add(image.latest)
            if self.variant == "no_claim_after_marker" or (yield from self.renew_claim())[0]:
                self.confirm_marker(image)

    def delete_objects(self, keys):
        if len(self.tasks) < 4:
            self.tasks.append(self.delete_if_exclusive(keys))

    def delete_if_exclusive(self, keys):
        if (yield from self.renew_claim())[1]:
            other = self.world.find_other(self)
            if other and keys & other.list_needed_keys():
                require_invariant(self.world.has_stopped or not other.has_claimed, "an object of a running history was deleted")
                require_invariant(other.claimed_index <= self.world.fork_index or id(self) in self.world.released_histories,
                                  "an object of a stopped history was deleted without the operator's command")
            yield
            super().delete_objects(keys)

    def list_needed_keys(self):
        pointer = self.image.latest
        return self.list_referenced_keys(pointer) if pointer != EMPTY_POINTER and self.read_root(pointer) else set()

    def run_task(self, _):
        if self.tasks:
            task = self.random.choice(self.tasks)
            if next(task, task) is task:
                self.tasks.remove(task)

    def run_step(self):
        weights = {self.deliver_request: 60, self.run_task: 60, self.release_delayed_request: 2, self.refresh_image: 30,
                   self.fetch_records: 30, self.append_record: 20, self.start_epoch: 20, self.begin_upload: 20, self.verify_upload: 50,
                   self.drop_local_copy: 10, self.collect_garbage: 8, self.expire_records: 0.3, self.upload_backup: 10, self.elect_leader: 0.5}
        leader_id = self.image.leader_id
        replica = self.replicas[self.random.choice((0, 1, 2) if leader_id is None else (0, 1, 2, leader_id, leader_id))]
        action = self.elect_leader if leader_id is None else self.random.choices(list(weights), list(weights.values()))[0]
        action(replica)
        if self.random.random() < 0.0005:
            self.begin_activation()
        if self.world.step % RENEWAL_STEPS == 0 and (self.variant != "no_renewal" or not self.is_writer):
            collections.deque(self.renew_claim())


class World:
    def __init__(self, variant, seed, counters):
        self.random, self.counters, self.step = random.Random(seed), counters, 0
        self.claims, self.released_histories, self.has_stopped, self.fork_index = set(), set(), False, 0
        self.histories = [History(variant, seed, counters, self)]

    def delete_claims(self, claims):
        self.claims -= claims

    def find_other(self, history):
        return next((other for other in self.histories if other is not history), None)

    def fork_history(self):
        original = self.histories[0]
        self.fork_index = original.image.index
        omitted = {id(original.tasks): [], id(original.requests): [], id(original.delayed_requests): [], id(original.ids): original.ids}
        shared = {id(value): value for value in (self, original.bucket, original.markers, original.counters)}
        history = copy.deepcopy(original, omitted | shared)
        history.random, history.seen_claims, history.has_claimed = random.Random(self.random.random()), set(), False
        history.change_image(leader_id=None, epoch=history.image.epoch + 1)
        if self.random.random() < 0.5:
            history.begin_generation(history.image)
        for replica in history.replicas:
            replica.image, replica.attempt = history.image, None
        history.begin_activation()
        self.histories.append(history)

    def check_dropped_records(self):
        """Also beside a stopped history, a dropped record stays until a history expires it."""
        stored = {record for key, content in self.histories[0].bucket.items() if key.kind == "data" for record in content}
        stored = stored.union(*(history.expired for history in self.histories))
        for history in self.histories:
            dropped = history.committed[:max(replica.local_start for replica in history.replicas)]
            require_invariant(stored.issuperset(dropped), "the only copy of a record was deleted")

    def run_steps(self, verbose=False):
        fork_step, stop_step = self.random.randrange(300, 1200), self.random.randrange(600, 2500)
        stop_step = self.random.choice((None, stop_step, stop_step))
        idle_step, may_release = self.random.choice((STEP_COUNT, fork_step - 200)), self.random.random() < 0.5
        for self.step in range(STEP_COUNT):
            if self.step == fork_step:
                self.fork_history()
            if stop_step is not None and self.step >= stop_step and (self.step - stop_step) % 1000 == 0:
                self.random.choice(self.histories).is_stopped = self.has_stopped = True
            for history in self.histories:
                history.is_stopped &= self.random.random() > 0.001
                if history is self.histories[0] and idle_step < self.step < idle_step + 1500:
                    # Only its periodic renewal shows an idle history.
                    if self.step % RENEWAL_STEPS == 0 and history.variant != "no_renewal" and not history.is_stopped:
                        collections.deque(history.renew_claim())
                elif not history.is_stopped:
                    history.run_step()
                    if may_release and history.release_step is None and self.random.random() < 0.01:
                        history.list_blocking_claims()
                        history.release_step = self.step
            if self.step % 10 == 0:
                self.check_dropped_records()
            if verbose:
                print(self.step, [(history.image, history.is_writer, history.is_stopped) for history in self.histories], sorted(self.claims))
        self.counters["releases"] += len(self.released_histories)


if __name__ == "__main__":
    sys.exit(check_variants(World, WEAKENED_RULES))
