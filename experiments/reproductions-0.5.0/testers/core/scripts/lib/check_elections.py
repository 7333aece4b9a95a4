"""Checks the events that election-campaign has recorded. Argument: DIRECTORY."""
import collections, json, pathlib, sys
DIRECTORY, GAP_SIZE = pathlib.Path(sys.argv[1]), 10 ** 12
counts = collections.Counter()


def report_violation(kind, *details):
    counts[kind] += 1
    if counts[kind] <= 5:
        print(kind, *details)


def read_events(name):
    return [line.split("\t") for line in (DIRECTORY / f"{name}.events").read_text().split("\n")[:-1]]


def is_kept(partition, offset):
    """The last epoch that starts before a gap is the forced one, and starts where the gap does."""
    return offset < gap_starts[partition].get(offset // GAP_SIZE, 1 << 63)


def get_outcome(record_id):
    return outcomes.get(record_id.split("-")[0], "unrequested") if record_id[0] == "t" else "plain"


sent, acknowledged, outcomes, streams, logs, gap_starts = {}, {}, {}, collections.defaultdict(list), collections.defaultdict(dict), {}
for time_ms, kind, *fields in read_events("java-copy") + read_events("librdkafka-copy"):
    counts[f"event-{kind}"] += 1
    if kind == "sent":
        sent[fields[2]] = (tuple(fields[:2]), fields[3], fields[4] == "true")
    elif kind == "acknowledged" and fields[3] not in ("None", "-1"):
        acknowledged[fields[2]] = int(fields[3])
    elif kind == "transaction":
        outcomes[fields[0]] = fields[1]
    elif kind in ("read", "diverged"):
        streams[fields[0], tuple(fields[1:3])].append((kind, int(fields[3]), fields[-1], time_ms))
    elif kind in ("error", "failed"):
        report_violation(f"note-{kind}-{fields[0] if kind == 'error' else fields[2][:3]}", time_ms, *fields)
for _, name, isolation, topic, index, offset, epoch, record_id in read_events("final") + read_events("restored") + read_events("uncertain"):
    logs[name, isolation, (topic, index)][int(offset)] = record_id
for partition in {value[0] for value in sent.values()}:
    report = json.loads((DIRECTORY / f"{partition[0]}-{partition[1]}.json").read_text())[0]
    starts = [entry["start_offset"] for entry in next(replica for replica in report["replicas"] if replica["role"].lower() == "leader")["log"]["history"]]
    last_era = max(logs["final", "read_uncommitted", partition]) // GAP_SIZE
    gap_starts[partition] = {era: max((start for start in starts if start // GAP_SIZE == era), default=0) for era in range(last_era)}
for (name, isolation, partition), log in logs.items():
    for record_id, count in collections.Counter(log.values()).items():
        if count > 1:
            report_violation(f"VIOLATION-duplicate-{name}", isolation, partition, record_id)
        if isolation == "read_committed" and get_outcome(record_id) in ("aborted", "unrequested"):
            report_violation(f"VIOLATION-aborted-{name}", partition, record_id)
visible_ids = {name: {record_id for key, log in logs.items() if key[:2] == (name, "read_committed") for record_id in log.values()} for name in ("final", "uncertain")}
offsets_by_key = collections.defaultdict(list)
for record_id, offset in acknowledged.items():
    partition, key, is_tombstone = sent[record_id]
    outcome, is_stored = get_outcome(record_id), logs["final", "read_uncommitted", partition].get(offset) == record_id
    counts["removed"] += not is_kept(partition, offset)
    if partition[0] == "compacted":
        if outcome in ("plain", "committed", "requested"):
            offsets_by_key[partition, key].append((offset, record_id))
        continue
    if is_stored != is_kept(partition, offset):
        report_violation("VIOLATION-W1", partition, offset, record_id, is_stored)
    if outcome in ("plain", "committed") and record_id not in visible_ids["uncertain"]:
        report_violation(f"VIOLATION-not-restored-{partition[0]}-{record_id[:2]}-kept={is_kept(partition, offset)}", partition, offset, record_id)
for (partition, key), records in offsets_by_key.items():
    kept = [record for record in sorted(records) if is_kept(partition, record[0])]
    actual = max(((offset, record_id) for offset, record_id in logs["final", "read_committed", partition].items() if sent[record_id][1] == key), default=None)
    if kept and actual != kept[-1] and not (actual is None and sent[kept[-1][1]][2]) and not (actual and actual > kept[-1]) and get_outcome(kept[-1][1]) != "requested":
        report_violation("note-K1-exception" if max(records) != kept[-1] and actual is None else "VIOLATION-K1", partition, key, "actual", actual, sorted(records)[-3:], kept[-1])
for (consumer, partition), stream in streams.items():
    log, records = logs["final", "read_uncommitted" if "uncommitted" in consumer else "read_committed", partition], []
    for kind, offset, detail, time_ms in stream:
        if kind == "read":
            if records and offset <= records[-1][0]:
                report_violation("VIOLATION-repeated", consumer, partition, offset, time_ms)
            if "uncommitted" not in consumer and get_outcome(detail) in ("aborted", "unrequested"):
                report_violation("VIOLATION-T2", consumer, partition, offset, detail, time_ms)
            if acknowledged.get(detail, offset) != offset:
                report_violation("VIOLATION-other-offset", consumer, partition, offset, detail, acknowledged[detail])
            records.append((offset, detail, time_ms))
            continue
        while records and records[-1][0] >= offset:
            if is_kept(partition, records.pop()[0]):
                report_violation("VIOLATION-early-divergence", consumer, partition, offset, detail, time_ms, gap_starts[partition])
    if removed := [record for record in records if not is_kept(partition, record[0])]:
        report_violation(f"VIOLATION-unreported-divergence-{consumer}", partition, len(removed), removed[0], removed[-1], gap_starts[partition])
    read_offsets = {record[0] for record in records}
    if missing := [(offset, record_id) for offset, record_id in log.items() if offset not in read_offsets]:
        report_violation(f"VIOLATION-{'skipped' if missing[0][0] < max(read_offsets, default=-1) else 'stalled'}-{consumer}", partition, len(missing), missing[0], missing[-1], records[-1:])
    if partition[0] != "compacted" and (extra := [record for record in records if is_kept(partition, record[0]) and log.get(record[0]) != record[1]]):
        report_violation("VIOLATION-read-but-absent", consumer, partition, len(extra), extra[0])
print(dict(sorted(counts.items())))
sys.exit(any(kind.startswith("VIOLATION") for kind in counts))
