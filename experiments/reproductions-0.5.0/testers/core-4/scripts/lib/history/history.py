"""Reads the *.history files of a run. A line has the tab-separated fields of Event; all processes use CLOCK_MONOTONIC.

| kind                       | offset       | number         | text                |
| SEND                       |              | CRC-32 or -1   | key and transaction |
| ACK                        | or -1        |                |                     |
| READ                       | offset       | CRC-32 or -1   | key                 |
| COMMIT_REQUEST, COMMIT_ACK | group offset |                |                     |
| LATEST, EARLIEST, SCAN_END | result       | request's time |                     |
| OFFSET_FETCH               | result       | request's time |                     |
| REDIRECTED                 |              | partitions     |                     |
| THROTTLE                   |              | milliseconds   |                     |
| TOPIC                      |              | partitions     | settings            |
| CLIENT                     |              |                | role                |
| FAULT, PHASE, NOTE         |              | load average   | description         |
"""
import collections, gc, sys

Event = collections.namedtuple("Event", "micros kind client topic partition offset record_id number text")
gc.disable()


class HistoryReader:
    def __init__(self, directory):
        self.directory, self.positions, self.events = directory, collections.Counter(), collections.defaultdict(list)

    def read_new_events(self):
        """Returns {kind: events} with everything that has been written so far."""
        for path in self.directory.glob("*.history"):
            with open(path, "rb") as file:
                file.seek(self.positions[path])
                for line in file:
                    if line.endswith(b"\n"):
                        self.positions[path] += len(line)
                        micros, kind, client, topic, partition, offset, record_id, number, text = map(sys.intern, line[:-1].decode().split("\t"))
                        self.events[kind].append(Event(int(micros), kind, client, topic, int(partition), int(offset), record_id, int(number), text))
        return self.events
