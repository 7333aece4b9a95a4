#!/usr/bin/env python3
"""Kills broker 0 of a running local cluster three times, and prints its time to serve again and its live heap."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TIMEOUT_S = 120


def run_command(*arguments):
    return subprocess.run(arguments, check=True, capture_output=True, text=True).stdout


def get_broker_pid(cluster_directory):
    nodes = json.loads((cluster_directory / "cluster.json").read_text())["nodes"]
    return next(node["pid"] for node in nodes if node["id"] == 0)


def get_process_age_s(pid):
    start_ticks = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")


def fill_wal(cluster_directory):
    """Writes 200 MB to all partitions, so that the restart has a WAL to replay."""
    servers = json.loads((cluster_directory / "cluster.json").read_text())["bootstrap_servers"]
    subprocess.run(
        [ROOT / "bin/epochlog", "produce", "history", "--key-separator", ":", "--timeout", "60s", "--bootstrap-server", servers],
        input="".join(f"{key}:{'x' * 1000}\n" for key in range(200_000)),
        check=True,
        capture_output=True,
        text=True,
    )


def measure_restart(cluster_directory, jcmd):
    log_file = cluster_directory / "logs" / "node-0.log"
    fill_wal(cluster_directory)
    os.kill(get_broker_pid(cluster_directory), signal.SIGKILL)
    time.sleep(3)
    log_position = log_file.stat().st_size
    with subprocess.Popen(
        [ROOT / "bin/epochlog", "cluster", "start-node", "--data-directory", cluster_directory, "--node-id", "0"],
        stdout=subprocess.DEVNULL,
    ):
        deadline = time.monotonic() + TIMEOUT_S
        while "is serving as" not in (log_text := log_file.read_bytes()[log_position:].decode()):
            if time.monotonic() > deadline:
                sys.exit(f"broker 0 is not serving after timeout_s={TIMEOUT_S}")
            time.sleep(0.02)
        serving_time = time.monotonic()
    pid = get_broker_pid(cluster_directory)
    serving_s = get_process_age_s(pid) - (time.monotonic() - serving_time)
    replayed_bytes, open_ms = re.search(r"replayedBytes=(\d+), durationMs=(\d+)", log_text).groups()
    # Includes the first checkpoint, with its snapshot of the manifest and its search for orphan files.
    time.sleep(12)
    heap_bytes = int(run_command(jcmd, str(pid), "GC.class_histogram").split()[-1])
    print(
        f"replayed_mib={int(replayed_bytes) >> 20} store_open_ms={open_ms}",
        f"serving_after_s={serving_s:.2f} live_heap_mib={heap_bytes / 2**20:.1f}",
        flush=True,
    )


if __name__ == "__main__":
    for _ in range(3):
        measure_restart(Path(sys.argv[1]), Path(run_command(ROOT / "bin/find-jdk").strip()) / "bin/jcmd")
