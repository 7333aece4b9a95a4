#!/usr/bin/env python3
"""Usage: alternate.py VARIANT_FILE PERIOD_MS DURATION_S BROKER_PID...

Prints each variant's CPU time of the state and WAL threads, in microseconds per message at 16,667 messages a second.
"""
import statistics
import sys
import time
from pathlib import Path

MESSAGE_RATE = 16_667


def read_cpu_us(schedstat_files):
    return sum(int(file.read_text().split()[0]) for file in schedstat_files) / 1000


def sleep_until(time_s):
    time.sleep(max(0, time_s - time.time()))


def main():
    variants = Path(sys.argv[1]).read_text().strip().split("/")
    period_s = int(sys.argv[2]) / 1000
    settle_s = 0.1 if period_s > 0.3 else 0.001
    pids = sys.argv[4:]
    schedstat_files = [
        task / "schedstat"
        for pid in pids
        for task in Path(f"/proc/{pid}/task").iterdir()
        if (task / "comm").read_text().strip() in ("state", "wal")
    ]
    samples = [[] for _ in variants]
    first_phase = int(time.time() / period_s) + 1
    for phase in range(first_phase, first_phase + int(float(sys.argv[3]) / period_s)):
        sleep_until(phase * period_s + settle_s)
        start_s, start_cpu_us = time.time(), read_cpu_us(schedstat_files)
        sleep_until((phase + 1) * period_s)
        message_count = (time.time() - start_s) * MESSAGE_RATE * len(pids)
        samples[phase % len(variants)].append((read_cpu_us(schedstat_files) - start_cpu_us) / message_count)
    for variant, values in zip(variants, samples):
        differences = [value - reference for value, reference in zip(values, samples[0])]
        standard_error = statistics.stdev(differences) / len(differences) ** 0.5
        print(f"{variant}: {statistics.mean(values):.1f}, {statistics.mean(differences):+.2f} ± {standard_error:.2f}")


if __name__ == "__main__":
    main()
