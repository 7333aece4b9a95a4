#!/usr/bin/env python3
"""Shows that each check can fail. Argument: the directory of a passed scenario with the standard load, whose history is mutated."""
import collections, gc, pathlib, sys
sys.dont_write_bytecode = True
from checker import Checker
from history import Event, HistoryReader


def find_kafkajs_stalls(coordinator_failure_seconds, read_seconds_by_ack):
    """Faults begin at 10, 30 and 70 s. read_seconds_by_ack maps the time of each acknowledgement to that of its read. Returns the faults with a violation."""
    events = collections.defaultdict(list)

    def add_event(kind, seconds, client, offset=-1, text="k -"):
        events[kind].append(Event(seconds * 1_000_000, kind, client, "plain", 0, offset, f"write.{offset}", 0, text))
    add_event("CLIENT", 0, "read-kafkajs", text="member")
    for seconds in (10, 30, 70):
        add_event("FAULT", seconds, ".*", text=str(seconds))
    for seconds in coordinator_failure_seconds:
        add_event("COORDINATOR_FAILURE", seconds, "read-kafkajs")
    for offset, (ack_seconds, read_seconds) in enumerate(read_seconds_by_ack.items()):
        add_event("SEND", ack_seconds, "write", offset)
        add_event("ACK", ack_seconds, "write", offset)
        add_event("READ", read_seconds, "read-kafkajs", offset)
    checker = Checker(events)
    checker.check_stalls()
    return [int(violation.split("[")[1][:-1]) for violation in checker.violations["P5 stall"]]


assert find_kafkajs_stalls([], {11: 17}) == [10], "a stall after another node's fault is exempt"
assert find_kafkajs_stalls([30], {11: 17, 31: 65}) == [10], "a stall before the coordinator's failure is exempt"
assert find_kafkajs_stalls([10], {11: 45, 31: 45, 71: 72}) == [], "a stall that outlasts the next fault is not exempt"
assert find_kafkajs_stalls([10], {11: 45, 31: 45, 50: 56, 71: 77}) == [30, 70], "a stall after the consumer has resumed is exempt"

original_events = HistoryReader(pathlib.Path(sys.argv[1])).read_new_events()
original = Checker(original_events)
assert not original.find_violations(), "the original history has a violation"


def select_event(kind, **fields):
    events = [event for event in original_events[kind] if all(getattr(event, name) == value for name, value in fields.items())]
    return events[len(events) // 2]


def replace_event(event, **fields):
    return [event], [event._replace(**fields)]


def create_read(send, client, offset):
    return send._replace(kind="READ", client=client, offset=offset, text=send.text.split()[0], micros=final_read.micros)


def create_returned_key():
    """The final scan has the earlier value of a key whose tombstone has expired."""
    offsets_by_key = collections.defaultdict(list)
    for offset, record_id in sorted(original.logs["balances", 0].items()):
        offsets_by_key[original.sends[record_id].text].append((offset, original.sends[record_id]))
    *_, (offset, send), (_, tombstone) = next(sends for sends in offsets_by_key.values() if len(sends) > 1 and sends[-2][1].number >= 0 > sends[-1][1].number
                                              and sends[-1][1].micros < final_read.micros - 15_000_000)
    return [read for read in original.reads["final", "balances", 0] if read.record_id == tombstone.record_id], [create_read(send, "final", offset)]


final_read, tail_read = (select_event("READ", client=client, topic="plain", partition=0) for client in ("final", "tail-java"))
ack = select_event("ACK", client="write-java", topic="plain", partition=0)
last_ack = max(event for event in original_events["ACK"] if event.client == "write-tuned-java")
aborted_send = next(send for send in original_events["SEND"] if not original.is_visible(send.record_id))
aborted_request = Event(0, "OFFSET_FETCH", aborted_send.client, "-", -1, int(aborted_send.text.rsplit(".", 1)[1]), "-", 0, "-")
latest_value = [read for read in original.reads["final", "balances", 0] if read.number >= 0][-1]
earliest = select_event("EARLIEST", topic="expiring", partition=0)
MUTATIONS = {
    "P1 record is missing": ([final_read], []),
    "P1 two records at one offset": replace_event(ack, offset=ack.offset + 1),
    "P1 record differs from what was sent": replace_event(tail_read, number=tail_read.number + 1),
    "P1 acknowledged or read with one replica": ([], [Event(ack.micros + 1_000_000, "UNWRITABLE", "-", "-", -1, -1, "-", ack.micros, "-")]),
    "P2 stale latest offset": replace_event(select_event("LATEST", topic="plain", partition=0), offset=1),
    "P2 stale earliest offset": replace_event(earliest, offset=0),
    "P3 consumer skipped records": ([tail_read], []),
    "P3 consumer without a group repeated records": ([], [tail_read]),
    "P4 one record at two offsets": ([], [final_read._replace(offset=10**9)]),
    "P4 records out of order": replace_event(ack, offset=10**9),
    "P5 stall": replace_event(last_ack, micros=last_ack.micros + 6_000_000),
    "read of an open or aborted transaction": ([], [create_read(aborted_send, "tail-transactions-java", 10**9)]),
    "committed transaction is incomplete": ([select_event("READ", client="final", topic="credits")], []),
    "offset of an uncommitted transaction": ([], [aborted_request]),
    "acknowledged commit is missing": replace_event(select_event("OFFSET_FETCH", client="offsets-java"), offset=1),
    "compaction removed a key's latest record": ([latest_value], []),
    "a deleted key returned": create_returned_key(),
    "record deleted before it was due": replace_event(earliest, micros=earliest.micros - 60_000_000),
    "consumer did not reach the end": (original.reads["classic-java", "plain", 0], []),
}
undetected_count = 0
for violation, (removed_events, added_events) in MUTATIONS.items():
    events, removed_events = collections.defaultdict(list, original_events), set(removed_events)
    for kind in {event.kind for event in [*removed_events, *added_events]}:
        events[kind] = [event for event in events[kind] if event not in removed_events] + [event for event in added_events if event.kind == kind]
    is_detected = violation in Checker(events).find_violations()
    undetected_count += not is_detected
    print("detected:" if is_detected else "NOT DETECTED:", violation, flush=True)
    gc.collect()
sys.exit(1 if undetected_count else 0)
