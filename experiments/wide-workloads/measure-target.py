#!/usr/bin/env python3
"""Runs `bench/run-target` and prints a short report, with the CPU time and wake-ups of the brokers' threads.

    experiments/wide-workloads/measure-target.py TARGET [KEY=VALUE | --BENCH-OPTION=VALUE]...

TMPDIR holds the cluster, and TIMEOUT_S (default 220) bounds the run. With ASYNC_PROFILER (the path of libasyncProfiler.so),
the measured period of broker 1 is profiled into the file PROFILE_FILE, with the options in PROFILE_EVENT.
EXTRA_LOAD is a command that runs beside the workload, and gets a bootstrap server, warmup_s and duration_s as further arguments.
"""

import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from measure import format_numbers, read_ports, read_written_megabytes, scrape_metrics

ROOT_DIRECTORY = Path(__file__).resolve().parents[2]
BROKER_COUNT = 3
MIN_THREAD_PERCENT = 1
EXTRA_LOAD_DRAIN_S = 5


def find_broker_process_ids(directory):
    config_files = (next(directory.glob(f"*/config/node-{index}.properties")) for index in range(BROKER_COUNT))
    return [subprocess.check_output(["pgrep", "--oldest", "--full", str(file)], text=True).strip() for file in config_files]


def read_thread_counters(process_ids):
    """Returns the CPU nanoseconds, run queue nanoseconds and time slices, by thread name without its digits."""
    counters = [collections.Counter() for _ in range(3)]
    for task in (task for process_id in process_ids for task in Path(f"/proc/{process_id}/task").iterdir()):
        try:
            name = re.sub(r"[-# ]*\d+$", "", (task / "comm").read_text().strip())
            for counter, value in zip(counters, (task / "schedstat").read_text().split()):
                counter[name] += int(value)
        except OSError:
            continue  # The thread has ended.
    return counters


def read_steal_seconds():
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def call_profiler(process_id, command):
    if "ASYNC_PROFILER" in os.environ:
        java_home = subprocess.check_output(ROOT_DIRECTORY / "bin/find-jdk", text=True).strip()
        arguments = [process_id, "JVMTI.agent_load", os.environ["ASYNC_PROFILER"], f'"{command}"']
        subprocess.run([f"{java_home}/bin/jcmd", *arguments], stdout=subprocess.DEVNULL, check=True)


def sample_brokers(directory, duration_s):
    """Returns lines that describe the next `duration_s` seconds, as means per broker."""
    process_ids, ports = find_broker_process_ids(directory), read_ports(directory, "metrics.port", BROKER_COUNT)
    start_time, start_threads, start_metrics = time.monotonic(), read_thread_counters(process_ids), scrape_metrics(ports)
    start_megabytes, start_steal_seconds = read_written_megabytes(), read_steal_seconds()
    call_profiler(process_ids[1], "start,threads," + os.environ.get("PROFILE_EVENT", "event=cpu,interval=997us"))
    time.sleep(max(0, start_time + duration_s - time.monotonic()))
    elapsed_s = time.monotonic() - start_time
    cpu_nanos, wait_nanos, slices = (end - start for start, end in zip(start_threads, read_thread_counters(process_ids)))
    end_metrics = scrape_metrics(ports)
    call_profiler(process_ids[1], f"stop,collapsed,file={os.environ.get('PROFILE_FILE')}")

    broker_seconds = BROKER_COUNT * elapsed_s
    threads = (
        f"{name} {nanos / broker_seconds / 1e7:.0f}/{wait_nanos[name] / broker_seconds / 1e7:.0f}/{slices[name] / broker_seconds:.0f}"
        for name, nanos in cpu_nanos.most_common()
        if nanos / broker_seconds / 1e7 >= MIN_THREAD_PERCENT
    )
    counters = f"disk_MB/s {(read_written_megabytes() - start_megabytes) / elapsed_s:.0f} steal_s {read_steal_seconds() - start_steal_seconds:.0f}"
    if ports:
        for label, name in (("produce/s", "kafka_produce_seconds_count"), ("fetch/s", "kafka_fetch_responses_total")):
            counters += f" {label} {(end_metrics[name] - start_metrics[name]) / broker_seconds:.0f}"
        counters += f" final_delay_ms {end_metrics['kafka_fetch_pacing_milliseconds'] / BROKER_COUNT:.0f}"
    return ["cpu%/runqueue%/slices: " + ", ".join(threads), counters]


def start_extra_load(directory, settings):
    """Returns None without EXTRA_LOAD. The load ends early, because the cluster ends with the workload."""
    if "EXTRA_LOAD" not in os.environ:
        return None
    config_text = next(directory.glob("*/config/node-0.properties")).read_text()
    port = re.search(r"^(?:kafka.port=|listeners=CLIENT[^,]*:)(\d+)", config_text, re.M)[1]
    duration_s = int(settings["duration_s"]) - EXTRA_LOAD_DRAIN_S
    return subprocess.Popen([*os.environ["EXTRA_LOAD"].split(), f"127.0.0.1:{port}", settings["warmup_s"], str(duration_s)])


def print_report(report):
    counts, latency, brokers = report["verification"], report["end_to_end"], report["brokers"]
    print(
        f"violations {counts['violation_count']} unacknowledged {counts['sent_count'] - counts['acknowledged_count']}",
        f"rate {report['rate']:.0f} p50 {latency['p50_ms']:.1f} p99 {latency['p99_ms']:.1f}",
        f"windows [{format_numbers(window['end_to_end']['p99_ms'] for window in report['windows'])}]",
        f"ack_p99 {report['acknowledgement']['p99_ms']:.0f} send_p99 {report['send_delay']['p99_ms']:.0f}",
        f"cpu_us {brokers['cpu_micros_per_message']:.1f} allocated {brokers.get('allocated_bytes_per_message') or 0:.0f}",
        f"rss {brokers['peak_rss_mebibytes']:.0f} client_cores {report['client_cpu_cores']:.1f}",
        "; ".join(report["failures"])[:120],
    )
    print("p99 by second:", format_numbers(second["end_to_end"]["p99_ms"] for second in report["seconds"]))


def run_measurement(directory, target, *overrides):
    defaults = [f"seed={time.time_ns() % 1_000_000}", "warmup_s=45", "duration_s=20", "max_p99_ms=none", "max_stall_ms=none"]
    settings = dict(item.split("=", 1) for item in [*defaults, *overrides] if not item.startswith("--"))
    command = ["timeout", "-k", "20", os.environ.get("TIMEOUT_S", "220"), ROOT_DIRECTORY / "bench/run-target", target, "--json"]
    command += [f"--work-directory={directory}", *(f"--set={key}={value}" for key, value in settings.items())]
    command += [item for item in overrides if item.startswith("--")]
    report_file, progress_file = directory / "report.json", directory / "progress.log"
    process = subprocess.Popen(command, stdout=report_file.open("w"), stderr=progress_file.open("w"))
    lines = []
    try:
        while process.poll() is None and "groups are stable" not in progress_file.read_text():
            time.sleep(0.1)
        if process.poll() is None:
            extra_load = start_extra_load(directory, settings)
            time.sleep(int(settings["warmup_s"]) - 0.75)
            lines = sample_brokers(directory, int(settings["duration_s"]) - (EXTRA_LOAD_DRAIN_S if extra_load else 0))
            if extra_load:
                extra_load.wait()
    finally:
        process.wait()
    if report_file.stat().st_size > 0:
        print_report(json.loads(report_file.read_text()))
    else:
        print(f"no report, exit code {process.returncode}:", re.sub(" +", " ", progress_file.read_text())[-800:])
    print(*lines, sep="\n")
    return process.returncode


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    print("==", *sys.argv[1:], flush=True)
    with tempfile.TemporaryDirectory() as work_directory:
        sys.exit(run_measurement(Path(work_directory), *sys.argv[1:]))
