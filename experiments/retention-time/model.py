#!/usr/bin/env python3
"""Randomized model of the controllers' retention time, and of expiries that they commit.

Usage: model.py [SCHEDULE_COUNT]. "design" must pass; each other variant weakens one rule and must fail.
"""
import dataclasses
import random
import sys

BROKER_IDS = range(3)
STEP_COUNT = 150
VARIANTS = [
    "design", "resume_from_wall_clock", "start_clock_at_announcement", "no_time_check", "stamp_from_arrival",
    "restart_from_image", "use_before_stable", "start_from_controller_clock",
    "no_settings_check", "no_protection_check", "local_expiry", "wall_clock_until_in_use",
]


@dataclasses.dataclass(frozen=True)
class Metadata:
    """The state after one log entry. Brokers receive every field but `time`."""
    history: tuple = ()
    time: int | None = None
    checkpoint: int | None = None
    in_use: bool = False
    retention: int = 6
    is_protected: bool = False
    log_start: int = 0

    def descends_from(self, other):
        return self.history[:len(other.history)] == other.history


@dataclasses.dataclass
class Activation:
    """A clock is stored as its offset from the true time, since all monotonic clocks have the same rate."""
    start_time: int | None
    offset: int | None
    is_announced: bool = False
    pending_checkpoint: Metadata | None = None


class Violation(Exception):
    pass


class Cluster:
    def __init__(self, variant, seed):
        self.variant, self.random = variant, random.Random(seed)
        self.now, self.entry_count = 100, 0
        is_new = self.random.random() < 0.5
        self.log = [Metadata(time=0, checkpoint=0, in_use=True) if is_new else Metadata()]
        self.images = [self.log[0]] * 3
        self.upper_offsets, self.lower_times = [None] * 3, [None] * 3
        self.activations, self.replies, self.requests = [], [], []
        self.records = []  # (stamp, true append time)
        self.due_offset = self.stated_start = self.released_offset = 0
        self.local_starts = [0] * 3
        self.fail_over()

    def commit_entry(self, **changes):
        self.entry_count += 1
        self.log.append(dataclasses.replace(self.log[-1], history=self.log[-1].history + (self.entry_count,), **changes))

    def read_wrong_clock(self):
        return self.now + self.random.choice((-50, 0, 50))

    def is_stable(self, entry):
        return sum(image.descends_from(entry) for image in self.images) >= 2

    def advance_time(self, _):
        self.now += self.random.randint(1, 3)

    def fail_over(self, _=None):
        time = self.log[-1].time
        if time is not None and self.variant == "resume_from_wall_clock":
            time = max(time, self.read_wrong_clock())
        self.activations.append(Activation(time, None if time is None else time - self.now))
        self.commit_entry()

    def restore_controllers(self, _):
        log = self.log[:self.random.randint(1, len(self.log))]
        if sum(log[-1].descends_from(image) for image in self.images) >= 2:
            self.log, self.activations = log, []
            self.fail_over()
            self.stated_start = min(self.stated_start, log[-1].log_start)

    def recover_controllers(self, absent_id):
        """Adopts any image of a majority that has all stable entries."""
        broker_ids = [i for i in BROKER_IDS if i != absent_id]
        stable_ids = {entry_id for image in self.images for entry_id in image.history
                      if sum(entry_id in other.history for other in self.images) >= 2}
        image = self.random.choice([self.images[i] for i in broker_ids if stable_ids <= set(self.images[i].history)])
        self.log, self.activations = [dataclasses.replace(image, time=image.checkpoint)], []
        self.images = [self.log[0]] * 3
        self.fail_over()
        self.stated_start = min(self.stated_start, image.log_start)

    def run_controller_round(self, _):
        active = self.activations[-1]
        if active.offset is None:
            # Until the time is in use, at most one wall clock is wrong, so the brokers' median is a lower bound.
            use_own_clock = self.variant == "start_from_controller_clock"
            time = self.read_wrong_clock() if use_own_clock else self.now - self.random.randint(0, 3)
            active.offset = time - self.now
            self.commit_entry(time=time, checkpoint=time, in_use=self.variant == "use_before_stable")
        self.commit_entry(time=self.now + active.offset)
        pending = active.pending_checkpoint
        if pending is None:
            active.pending_checkpoint = self.log[-1]
        elif self.is_stable(pending):
            self.commit_entry(checkpoint=pending.time, in_use=True)
            active.pending_checkpoint = None

    def answer_heartbeat(self, broker_id):
        """A paused or deposed activation answers too."""
        activation = self.random.choice(self.activations[-2:])
        if self.variant == "start_clock_at_announcement" and not activation.is_announced and activation.start_time is not None:
            activation.offset = activation.start_time - self.now
        activation.is_announced = True
        if activation.offset is not None and self.log[-1].in_use:
            self.replies.append((broker_id, self.now, self.now + activation.offset))

    def deliver_reply(self, _):
        if self.replies:
            broker_id, sent_time, time = self.replies.pop(self.random.randrange(len(self.replies)))
            self.upper_offsets[broker_id] = time - (self.now if self.variant == "stamp_from_arrival" else sent_time)
            self.lower_times[broker_id] = time

    def fetch_metadata(self, broker_id):
        if self.log[-1].descends_from(self.images[broker_id]):
            self.images[broker_id] = self.log[-1]

    def restart_broker(self, broker_id):
        image = self.images[broker_id]
        use_image = self.variant == "restart_from_image" and image.in_use
        self.upper_offsets[broker_id] = image.checkpoint - self.now if use_image else None
        self.lower_times[broker_id] = None

    def append_record(self, broker_id):
        offset = self.upper_offsets[broker_id] if self.images[broker_id].in_use else 0
        if offset is not None:
            self.records.append((max([self.now + offset] + [stamp for stamp, _ in self.records[-1:]]), self.now))

    def request_expiry(self, broker_id):
        image = self.images[broker_id]
        time = self.lower_times[broker_id] if image.in_use else self.now
        if time is None:
            return
        offset = sum(time - stamp >= image.retention for stamp, _ in self.records)
        if image.is_protected:
            offset = min(offset, self.released_offset)
        self.requests.append((broker_id, time, offset, image.retention, image.is_protected))

    def commit_expiry(self, _):
        if not self.requests:
            return
        broker_id, time, offset, retention, is_released = self.requests.pop(self.random.randrange(len(self.requests)))
        state = self.log[-1]
        if offset <= state.log_start or (state.is_protected and not is_released and self.variant != "no_protection_check"):
            return
        if retention != state.retention and self.variant != "no_settings_check":
            return
        checks_time = state.in_use if self.variant == "wall_clock_until_in_use" else state.checkpoint is not None
        if checks_time and time > self.now + self.activations[-1].offset and self.variant != "no_time_check":
            return
        if offset > self.due_offset:
            raise Violation("a record expired early")
        if state.is_protected and offset > self.released_offset:
            raise Violation("a protected record expired")
        self.local_starts[broker_id] = self.stated_start = max(self.stated_start, offset)
        if self.variant != "local_expiry":
            self.commit_entry(log_start=offset)

    def change_retention(self, _):
        self.commit_entry(retention=self.random.choice((6, 20)))

    def toggle_protection(self, _):
        self.released_offset = max(self.released_offset, self.log[-1].log_start)
        self.commit_entry(is_protected=not self.log[-1].is_protected)

    def release_records(self, _):
        self.released_offset = len(self.records)

    def force_election(self, broker_id):
        if max(self.local_starts[broker_id], self.log[-1].log_start) < self.stated_start:
            raise Violation("the earliest offset decreased")

    def run_schedule(self):
        steps = [self.advance_time, self.run_controller_round, self.answer_heartbeat, self.deliver_reply, self.fetch_metadata,
                 self.append_record, self.request_expiry, self.commit_expiry]
        faults = [self.fail_over, self.restore_controllers, self.recover_controllers, self.restart_broker,
                  self.change_retention, self.toggle_protection, self.release_records, self.force_election]
        weights = [self.random.choice((1, 4, 4)) for _ in steps] + [self.random.choice((0, 1)) for _ in faults]
        for step in self.random.choices(steps + faults, weights, k=STEP_COUNT):
            step(self.random.choice(BROKER_IDS))
            due_count = sum(self.now - append_time >= self.log[-1].retention for _, append_time in self.records)
            self.due_offset = max(self.due_offset, due_count)


def find_violation(variant, schedule_count):
    for seed in range(schedule_count):
        try:
            Cluster(variant, seed).run_schedule()
        except Violation as violation:
            return f"seed={seed}: {violation}"
    return None


def main():
    schedule_count = int(sys.argv[1]) if len(sys.argv) > 1 else 100_000
    exit_status = 0
    for variant in VARIANTS:
        violation = find_violation(variant, schedule_count)
        exit_status |= bool(violation) == (variant == "design")
        print(f"{variant}: {violation or f'no violation in {schedule_count} schedules'}", flush=True)
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
