"""Checks a history against the promises. The client `final` has read every topic after the last write."""
import bisect, collections, itertools, re

FOLLOWING_ROLES = ("member", "tail")


def group_events(events, get_key):
    groups = collections.defaultdict(list)
    for event in events:
        groups[get_key(event)].append(event)
    return groups


def get_partition(event):
    return event.topic, event.partition


def create_maximum_lookup(events):
    """Returns a function from a time to the highest offset among the events before it, or -1."""
    events = sorted(events)
    times, maxima = [event.micros for event in events], [-1, *itertools.accumulate((event.offset for event in events), max)]
    return lambda micros: maxima[bisect.bisect_left(times, micros)]


class Checker:
    def __init__(self, events):
        self.events, self.violations = events, collections.defaultdict(list)
        self.settings = {event.topic: dict(pair.split("=") for pair in event.text.split() if "=" in pair) for event in events["TOPIC"]}
        self.roles = {event.client: event.text for event in events["CLIENT"]}
        self.sends, self.acks = ({event.record_id: event for event in events[kind]} for kind in ("SEND", "ACK"))
        self.commit_requests, self.commit_acks = ({event.record_id: event for event in events[kind]} for kind in ("COMMIT_REQUEST", "COMMIT_ACK"))
        self.reads = group_events(sorted(events["READ"]), lambda event: (event.client, event.topic, event.partition))
        self.final_ids = {event.record_id for event in events["READ"] if event.client == "final"}
        self.committed_transactions = self.commit_acks.keys() | {self.get_transaction(record_id) for record_id in self.final_ids if record_id in self.sends}
        self.logs = collections.defaultdict(dict)

    def get_transaction(self, record_id):
        return self.sends[record_id].text.split()[1]

    def is_visible(self, record_id):
        return self.get_transaction(record_id) == "-" or self.get_transaction(record_id) in self.committed_transactions

    def is_compacted(self, topic):
        return self.settings[topic].get("cleanup.policy") == "compact"

    def find_violations(self):
        self.build_logs()
        self.check_contents()
        self.check_producer_order()
        self.offsets = {partition: sorted(offset for offset, record_id in log.items() if record_id in self.sends and self.is_visible(record_id)) for partition, log in self.logs.items()}
        self.check_transactions()
        self.check_followers()
        self.check_scans()
        self.check_offset_queries()
        self.check_commits()
        self.check_unwritable_intervals()
        for event in self.events["FATAL"]:
            self.violations["client ended with an error"].append(event)
        return dict(self.violations)

    def build_logs(self):
        """Every acknowledgement and read must agree on one record per offset, and on one offset per record."""
        offsets_by_id = {}
        for event in itertools.chain(self.events["ACK"], self.events["READ"]):
            if event.offset >= 0:
                if self.logs[get_partition(event)].setdefault(event.offset, event.record_id) != event.record_id:
                    self.violations["P1 two records at one offset"].append(event)
                if offsets_by_id.setdefault(event.record_id, event.offset) != event.offset:
                    self.violations["P4 one record at two offsets"].append(event)
        for record_id, ack in self.acks.items():
            if record_id not in offsets_by_id and self.is_visible(record_id):
                self.violations["P1 acknowledged without an offset and never read"].append(ack)

    def check_contents(self):
        for read in self.events["READ"]:
            send = self.sends.get(read.record_id)
            if not send or (send.topic, send.partition, send.number, send.text.split()[0]) != (read.topic, read.partition, read.number, read.text):
                self.violations["P1 record differs from what was sent"].append(read)

    def check_producer_order(self):
        for partition, log in self.logs.items():
            last_sequences = {}
            for offset in sorted(log):
                producer, sequence = log[offset].rsplit(".", 1)
                if int(sequence) < last_sequences.get(producer, 0):
                    self.violations["P4 records out of order"].append((partition, offset, log[offset]))
                last_sequences[producer] = int(sequence)

    def check_transactions(self):
        for event in self.events["ABORT_ACK"]:
            if event.record_id in self.committed_transactions:
                self.violations["aborted transaction is visible"].append(event)
        for read in self.events["READ"]:
            if read.record_id in self.sends and (transaction := self.get_transaction(read.record_id)) != "-":
                request = self.commit_requests.get(transaction)
                if not request or read.micros < request.micros or transaction not in self.committed_transactions:
                    self.violations["read of an open or aborted transaction"].append(read)
        for record_id, send in self.sends.items():
            if self.get_transaction(record_id) != "-" and self.is_visible(record_id) and record_id not in self.final_ids and not self.is_compacted(send.topic):
                self.violations["committed transaction is incomplete"].append(send)

    def check_followers(self):
        """A group may repeat records, and must pass none. A consumer without a group reads each exactly once."""
        for client, topics in {(event.client, event.topic) for event in self.events["CLIENT"] if event.text in FOLLOWING_ROLES}:
            for partition, offsets in self.offsets.items():
                if partition[0] not in topics.split(","):
                    continue
                next_index = 0
                for read in self.reads.get((client, *partition), []):
                    index = bisect.bisect_left(offsets, read.offset)
                    if index > next_index:
                        self.violations["P3 consumer skipped records"].append(read)
                    elif index < next_index and self.roles[client] == "tail":
                        self.violations["P3 consumer without a group repeated records"].append(read)
                    next_index = max(next_index, index + 1)
                if next_index < len(offsets):
                    self.violations["consumer did not reach the end"].append((client, partition, offsets[next_index]))

    def check_scans(self):
        """A scan has every record below its end offset, apart from those that retention or compaction may remove."""
        final_partitions = {get_partition(end) for end in self.events["SCAN_END"] if end.client == "final"}
        for partition in self.offsets.keys() - final_partitions:
            self.violations["final scan is incomplete"].append(partition)
        for end in self.events["SCAN_END"]:
            partition = get_partition(end)
            read_offsets = [read.offset for read in self.reads.get((end.client, *partition), [])]
            if any(first >= second for first, second in itertools.pairwise(read_offsets)):
                self.violations["P3 scan out of order"].append(end)
            absent_offsets = {offset for offset in self.offsets.get(partition, []) if offset < end.offset or end.client == "final"} - set(read_offsets)
            if self.is_compacted(end.topic):
                self.check_compacted_scan(end, set(read_offsets), absent_offsets)
                continue
            for offset in absent_offsets:
                if not self.is_expired(partition, offset, end.micros) or read_offsets and offset > read_offsets[0]:
                    self.violations["P1 record is missing"].append((end.client, partition, offset, self.logs[partition][offset]))

    def is_expired(self, partition, offset, micros):
        retention_ms = int(self.settings[partition[0]].get("retention.ms", -1))
        return 0 <= retention_ms * 1000 <= micros - self.sends[self.logs[partition][offset]].micros

    def check_compacted_scan(self, end, read_offsets, absent_offsets):
        partition, tombstone_micros = get_partition(end), int(self.settings[end.topic]["delete.retention.ms"]) * 1000
        sends = {offset: self.sends[self.logs[partition][offset]] for offset in self.offsets.get(partition, [])}
        for offsets in group_events([offset for offset, send in sends.items() if send.micros < end.micros], lambda offset: sends[offset].text.split()[0]).values():
            latest = sends[offsets[-1]]
            if offsets[-1] not in absent_offsets:
                continue
            if latest.number != -1 or end.micros - latest.micros < tombstone_micros:
                self.violations["compaction removed a key's latest record"].append((end.client, latest))
            elif end.micros - end.number < tombstone_micros and [sends[offset].number for offset in offsets if offset in read_offsets][-1:] not in ([], [-1]):
                self.violations["a deleted key returned"].append((end.client, latest))

    def check_offset_queries(self):
        observed_by_partition = group_events(self.events["ACK"] + self.events["READ"], get_partition)
        for kind in ("LATEST", "EARLIEST"):
            for partition, answers in group_events(self.events[kind], get_partition).items():
                get_earlier_answer = create_maximum_lookup(answers)
                get_observed_offset = create_maximum_lookup(observed_by_partition[partition] if kind == "LATEST" else [])
                offsets = self.offsets.get(partition, [])
                for answer in answers:
                    if answer.offset < get_earlier_answer(answer.number) or answer.offset <= get_observed_offset(answer.number):
                        self.violations[f"P2 stale {kind.lower()} offset"].append(answer)
                    index = bisect.bisect_left(offsets, answer.offset)
                    if kind == "EARLIEST" and index and not self.is_expired(partition, offsets[index - 1], answer.micros):
                        self.violations["record deleted before it was due"].append(answer)

    def check_commits(self):
        lookups = {group: create_maximum_lookup(acks) for group, acks in group_events(self.commit_acks.values(), lambda event: event.client).items()}
        for answer in self.events["OFFSET_FETCH"]:
            commit_id = f"{answer.client}.{answer.offset}"
            if answer.client in lookups and answer.offset < lookups[answer.client](answer.number):
                self.violations["acknowledged commit is missing"].append(answer)
            elif answer.offset >= 0 and (commit_id not in self.commit_requests or self.roles[answer.client] == "transactions" and commit_id not in self.committed_transactions):
                self.violations["offset of an uncommitted transaction"].append(answer)

    def check_unwritable_intervals(self):
        """An UNWRITABLE event ends an interval in which no partition had two replicas in service."""
        for interval in self.events["UNWRITABLE"]:
            for event in itertools.chain(self.events["ACK"], self.events["READ"]):
                if interval.number < event.micros < interval.micros and event.record_id in self.sends and self.sends[event.record_id].micros > interval.number:
                    self.violations["P1 acknowledged or read with one replica"].append(event)

    def measure_stalls(self):
        """Returns {fault: {client: seconds}}: the longest time from a send to its acknowledgement, or from that to a group's first read.

        A delay belongs to the latest fault or phase that began at most 1 s after the delay did. Reads of transactions count from the commit."""
        faults = sorted(self.events["FAULT"] + self.events["PHASE"])
        fault_times, stalls = [fault.micros for fault in faults], {fault: collections.Counter() for fault in faults}

        def record_delay(client, start_micros, end_micros):
            if index := bisect.bisect_right(fault_times, min(end_micros, start_micros + 1_000_000)):
                fault_stalls = stalls[faults[index - 1]]
                fault_stalls[client] = max(fault_stalls[client], (end_micros - start_micros) / 1e6)
        for record_id, ack in self.acks.items():
            record_delay(ack.client, self.sends[record_id].micros, ack.micros)
        for client, acks in group_events(sorted(self.commit_acks.values()), lambda event: event.client).items():
            for previous, ack in itertools.pairwise(acks):
                record_delay(client, previous.micros, ack.micros)
        for (client, *_), reads in self.reads.items():
            highest_offset = -1
            for read in reads if self.roles.get(client) in FOLLOWING_ROLES else []:
                if read.offset > highest_offset and read.record_id in self.acks:
                    highest_offset = read.offset
                    record_delay(client, self.commit_acks.get(self.get_transaction(read.record_id), self.acks[read.record_id]).micros, read.micros)
        return stalls

    def print_report(self):
        violations = self.find_violations()
        for fault, stalls in self.measure_stalls().items():
            print(f"stall [{fault.text}] load={fault.number}:", ", ".join(f"{client} {seconds:.1f}" for client, seconds in stalls.most_common() if seconds >= 1) or "below 1 s")
        for (client, text), count in collections.Counter((event.client, re.sub(r"\d+", "N", event.text[:150])) for event in self.events["ERROR"]).most_common(25):
            print(f"error {client} x{count}: {text}")
        transactions = {self.get_transaction(record_id) for record_id in self.sends} - {"-"}
        print(f"counts: sent={len(self.sends)} acknowledged={len(self.acks)} without_offset={sum(ack.offset < 0 for ack in self.acks.values())} reads={len(self.events['READ'])}",
              f"final={len(self.final_ids)} transactions={len(transactions)} committed={len(transactions & self.committed_transactions)}",
              f"offset_answers={sum(len(self.events[kind]) for kind in ('LATEST', 'EARLIEST', 'OFFSET_FETCH'))}",
              f"most_partitions_read_from_followers={max((event.number for event in self.events['REDIRECTED']), default=0)}",
              f"scans={len({end.client for end in self.events['SCAN_END']})} faults={len(self.events['FAULT'])}")
        for name, examples in violations.items():
            print(f"VIOLATION {name}: count={len(examples)}", *examples[:4], sep="\n    ")
        return violations
