#!/usr/bin/env python3
"""The model of tiered_storage_model.py with the rules as built (docs/operating/tiered-storage.md). Usage is the same.

A commit marker in the bucket replaces the backup, and a recovery can lose any pointers, stable or not. Only leaders decide
drops and deletions, and followers copy their local start. Not modelled, in addition: the restore of a cluster.
"""
import sys

from tiered_storage_model import EMPTY_POINTER, EPOCHS_PER_GENERATION, Model, check_variants, require_invariant

WEAKENED_RULES = {
    "durable_without_marker": "S6", "durable_without_confirmation": "S6", "leader_ignores_markers": "S6",
    "first_leader_ignores_markers": "S11", "forced_leader_ignores_bucket": "S11", "commit_without_read_back": "S4",
    "delete_all_unreferenced": "S9", "drop_by_latest_pointer": "S7",
}


class MarkerModel(Model):
    def __init__(self, variant, seed, counters):
        super().__init__(variant, seed, counters)
        self.markers, self.pointers = {EMPTY_POINTER}, [EMPTY_POINTER]
        # By leader epoch.
        self.durable_pointers, self.checked_epochs = {}, set()

    def restore_cluster(self, replica):
        self.recover_controllers(replica)

    def recover_controllers(self, _):
        pointer = self.random.choice(self.pointers[-4:])
        del self.pointers[self.pointers.index(pointer) + 1:]
        self.counters["lost durable pointers"] += pointer < max(self.markers)
        self.begin_generation(self.image._replace(latest=pointer))

    def commit_pointer(self, attempt):
        super().commit_pointer(attempt)
        if self.image.latest != self.pointers[-1]:
            self.pointers.append(self.image.latest)

    def adopt_newest_marker(self, replica):
        newest = max(self.markers)
        if replica.image.epoch == self.image.epoch and newest > self.image.latest:
            self.change_image(latest=newest)
            self.pointers.append(newest)
            replica.image = self.image
            self.counters["adoptions"] += 1

    def start_epoch(self, replica):
        image = replica.image
        if image.leader_id == self.replicas.index(replica) and image.epoch == self.image.epoch > self.started_epoch:
            follows_recovery = self.started_epoch // EPOCHS_PER_GENERATION < image.generation
            if follows_recovery and self.variant not in ("first_leader_ignores_markers", "leader_ignores_markers"):
                self.adopt_newest_marker(replica)
            pointer = replica.image.latest
            require_invariant(not image.forced or self.read_root(pointer), "a forced leader cannot read its state")
            if image.forced:
                self.markers.add(pointer)
        super().start_epoch(replica)

    def begin_upload(self, replica):
        if replica.is_leader() and replica.led_epoch not in self.checked_epochs:
            if replica is not self.find_current_leader() or not self.has_committed:
                return
            # A marker that landed after a forced election can name records that the election removed; nothing relied on it.
            # The product cannot tell it from one whose logs were all lost, and stops its uploads instead.
            if self.variant != "leader_ignores_markers" and self.matches_log(max(self.markers), replica.log):
                self.adopt_newest_marker(replica)
            self.checked_epochs.add(replica.led_epoch)
        if replica.is_leader():
            pointer = replica.image.latest
            replica.log_start = max(replica.log_start, min(pointer.start, replica.high_watermark))
            if replica.local_start > pointer.end:
                # The leader concludes that the metadata lacks an expiry.
                replica.log_start = max(replica.log_start, replica.local_start)
        super().begin_upload(replica)

    def matches_log(self, pointer, log):
        root = self.read_root(pointer)
        return pointer == EMPTY_POINTER or (root is not None and self.bucket.get(root.state_key) == log[:pointer.end])

    def upload_backup(self, replica):
        if replica.is_leader() and replica.led_epoch in self.checked_epochs:
            self.requests.append((self.put_marker, replica.image))

    def put_marker(self, image):
        if self.variant != "durable_without_marker":
            self.markers.add(image.latest)
        self.requests.append((self.confirm_marker, image))

    def confirm_marker(self, image):
        if image.generation == self.image.generation or self.variant == "durable_without_confirmation":
            self.durable_pointers[image.epoch] = max(self.durable_pointers.get(image.epoch, EMPTY_POINTER), image.latest)

    def run_as_leader(self, action, replica):
        if replica.is_leader():
            image = replica.image
            replica.image = image._replace(durable=self.durable_pointers.get(replica.led_epoch, EMPTY_POINTER))
            action(replica)
            replica.image = image

    def drop_local_copy(self, replica):
        self.run_as_leader(super().drop_local_copy, replica)

    def collect_garbage(self, replica):
        self.run_as_leader(super().collect_garbage, replica)

    def fetch_records(self, follower):
        super().fetch_records(follower)
        leader = next((r for r in self.replicas if r.is_leader() and r.led_epoch == follower.joined_epoch), None)
        if leader and follower.joined_epoch == follower.image.epoch:
            follower.local_start = max(follower.local_start, min(leader.local_start, follower.high_watermark))

    def check_invariants(self):
        """Until a leader has looked for markers, a pointer that a recovery has put back can name deleted objects."""
        leader = self.find_current_leader()
        if leader and self.has_committed and leader.led_epoch in self.checked_epochs:
            super().check_invariants()


if __name__ == "__main__":
    sys.exit(check_variants(MarkerModel, WEAKENED_RULES))
