"""G4: prints each partition that a member received while another held it. Members that paused beyond max.poll.interval.ms are exempt. Argument: OUTPUT_DIRECTORY."""
import collections, pathlib, sys
events = sorted((int(fields[0]), *fields[1:]) for path in pathlib.Path(sys.argv[1]).glob("*.members") for line in open(path) if len(fields := line.rstrip("\n").split("\t")) == 5)
owners, paused, assignment_count = collections.defaultdict(dict), set(), 0
for micros, kind, group, instance, text in events:
    if kind == "PAUSE":
        paused.add(instance)
    elif kind == "ASSIGN":
        owners[group, text][instance] = micros
        assignment_count += 1
    elif kind in ("REVOKE", "LOST", "END"):
        for key in [key for key in owners if key[0] == group and (kind == "END" or key[1] == text) and instance in owners[key]]:
            start_micros = owners[key].pop(instance)
            others = {other: round((micros - since) / 1e6, 2) for other, since in owners[key].items() if since > start_micros}
            if others and instance not in paused and kind != "END":
                print("OVERLAP", micros, key, kind, instance, others)
print(f"assignment_count={assignment_count}")
