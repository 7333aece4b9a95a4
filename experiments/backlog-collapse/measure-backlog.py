#!/usr/bin/env python3
"""Runs `throughput` on tmpfs, and prints one broker's counters and CPU profile per message for the measured period.

usage: measure-backlog.py CHECKOUT CORES_PER_BROKER WARMUP_S DURATION_S [KEY=VALUE | --BENCH_OPTION=VALUE]...
PROFILER_LIBRARY names libasyncProfiler.so. FRAME_COUNT limits the profile's length.
"""
import collections
import json
import os
import pathlib
import re
import subprocess
import sys
import tempfile
import time
import urllib.request

COUNTERS = ("storage_wal_bytes", "storage_adopted_bytes", "storage_segment_reads", "kafka_produce_batches",
            "kafka_flood_pauses", "jvm_allocated_bytes")
# A multiple of the kernel tick, which is the resolution of CPU timers.
PROFILE_INTERVAL_US = 4000


def read_counters(port):
    text = urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=20).read().decode()
    return {name: float(value) for name, value in re.findall(r"(?m)^(?:epochlog_)?(\S+)_total (\S+)$", text)}


def wait_for_load(directory, benchmark):
    """Returns the first broker's manifest entry, once it has written 20 MB."""
    while benchmark.poll() is None:
        time.sleep(0.3)
        for manifest in directory.glob("**/cluster.json"):
            broker = next(node for node in json.loads(manifest.read_text())["nodes"] if node.get("kafka_port"))
            try:
                if read_counters(broker["metrics_port"]).get("storage_wal_bytes", 0) > 20e6:
                    return broker
            except OSError:
                pass
    sys.exit("the benchmark ended before its load began: " + benchmark.stdout.read()[-1500:])


def run_profiler(checkout, pid, command):
    java_home = subprocess.check_output([checkout / "bin/find-jdk"], text=True).strip()
    subprocess.run([f"{java_home}/bin/jcmd", pid, "JVMTI.agent_load", os.environ["PROFILER_LIBRARY"], f'"{command}"'],
                   stdout=subprocess.DEVNULL, check=True)


def print_profile(path, message_count):
    """Attributes each sample to its thread, its innermost product method and its leaf."""
    threads, frames = collections.Counter(), collections.Counter()
    for line in path.read_text().splitlines():
        stack, sample_count = line.rsplit(" ", 1)
        names = stack.split(";")
        thread = re.sub(r"epochlog-|[-# ]*\d*( tid=\d+)?]|\[", "", names[0])[:10]
        methods = [name.rsplit("/", 1)[-1].replace("lambda$", "") for name in names if name.startswith("io/epochlog")]
        cost_us = int(sample_count) * PROFILE_INTERVAL_US / message_count
        threads[thread] += cost_us
        frames[f"{thread[:5]}:{'<'.join(name[:30] for name in methods[:-3:-1])}>{names[-1].rsplit('/', 1)[-1][-16:]}"] += cost_us
    print(" ".join(f"{name}={cost:.2f}" for name, cost in threads.most_common(7)))
    for name, cost in frames.most_common(int(os.environ.get("FRAME_COUNT", 12))):
        print(f"{cost:.2f} {name}")


def main():
    checkout, (core_count, warmup_s, duration_s) = pathlib.Path(sys.argv[1]).resolve(), map(int, sys.argv[2:5])
    cpus = sorted(os.sched_getaffinity(0))
    broker_cpus = ":".join(",".join(map(str, cpus[-(index + 1) * core_count:][:core_count])) for index in range(3))
    settings = [f"warmup_s={warmup_s}", f"duration_s={duration_s}", "max_stall_ms=none", "max_p99_ms=none", *sys.argv[5:]]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = pathlib.Path(name)
        benchmark = subprocess.Popen(
            [checkout / "bin/epochlog", "bench", "--workload", checkout / "bench/workloads/throughput.properties", "--clients=light",
             f"--broker-cpus={broker_cpus}", f"--work-directory={directory}",
             *(setting if setting.startswith("--") else "--set=" + setting for setting in settings)],
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            broker = wait_for_load(directory, benchmark)
            pid = str(broker["pid"])
            time.sleep(warmup_s)
            run_profiler(checkout, pid, f"start,event=ctimer,interval={PROFILE_INTERVAL_US}us,threads")
            first, start_s = read_counters(broker["metrics_port"]), time.monotonic()
            time.sleep(duration_s - 2)
            run_profiler(checkout, pid, f"stop,collapsed,threads,file={directory}/profile")
            last, elapsed_s = read_counters(broker["metrics_port"]), time.monotonic() - start_s
            report = benchmark.communicate(timeout=int(os.environ.get("DRAIN_TIMEOUT_S", 120)))[0]
        except subprocess.TimeoutExpired:
            benchmark.terminate()
            report = benchmark.communicate()[0] + "\nVerification not reached"
        finally:
            benchmark.terminate()
            benchmark.wait()
        print(report, file=open(os.environ.get("REPORT_FILE", os.devnull), "w"))
        for line in report.splitlines():
            if re.match(r"\s*(Throughput|End to end|Broker CPU|Client|Verif)", line):
                print(re.sub(r"\s+", " ", line)[:110])
        # Each broker stores every record of about 1,050 bytes, and leads a third of them.
        message_count = (last["storage_wal_bytes"] - first["storage_wal_bytes"]) / 1050 / 3
        print(f"msg/s={3 * message_count / elapsed_s:.0f} per message:",
              *(f"{name.removeprefix('storage_')}={(last.get(name, 0) - first.get(name, 0)) / message_count:.4g}" for name in COUNTERS))
        print(*(re.sub(r"\s+", " ", line) for line in report.splitlines() if " s measure " in line), sep="\n")
        print_profile(directory / "profile", message_count)


main()
