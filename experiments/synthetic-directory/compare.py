#!/usr/bin/env python3
"""Runs the main job alternately on 1 and 30 days of synthetic data, while retention deletes. See README.md."""

import argparse
import json
import os
import re
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
EPOCHLOG = ROOT / "bin/epochlog"
DAY_COUNTS = (1, 30)
BYTES_PER_SECOND_PER_BROKER = 16_667 * 1024


def run_command(*arguments):
    return subprocess.run([str(argument) for argument in arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def get_broker(cluster_directory):
    return next(node for node in json.loads((cluster_directory / "cluster.json").read_text())["nodes"] if node["id"] == 0)


def get_process_age_s(pid):
    start_ticks = int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")


def list_segments(cluster_directory):
    return set(Path(get_broker(cluster_directory)["data_directory"]).glob("logs/*/*.segment"))


def copy_file(source, target):
    """A broker never writes to a synthetic segment or its index, so all runs share them."""
    (os.link if source.endswith((".segment", ".index")) else shutil.copy2)(source, target)


def start_bench(cluster_directory, batch_bytes, **settings):
    settings |= {
        "existing_topic_prefix": "history",
        "value_sizes": f"{batch_bytes}:1",
        "rate_per_broker": BYTES_PER_SECOND_PER_BROKER // batch_bytes,
        "max_p99_ms": "none",
    }
    command = [EPOCHLOG, "bench", "--json", "--clients", "light", "--data-directory", cluster_directory]
    command += ["--workload", ROOT / "bench/workloads/dovecote.properties"]
    command += [f"--set={key}={value}" for key, value in settings.items()]
    environment = os.environ | {"EPOCHLOG_JVM_OPTIONS": "-Xms4g -Xmx4g"}
    with (cluster_directory / "report.json").open("w") as report_file:
        return subprocess.Popen(command, stdout=report_file, env=environment)


def read_report(cluster_directory, bench):
    exit_code = bench.wait()
    report = json.loads((cluster_directory / "report.json").read_text() or "{}")
    if exit_code != 0:
        sys.exit(f"bench failed: exit_code={exit_code} failures={report.get('failures')}")
    return report


def measure_load(cluster_directory, options, seed):
    bench = start_bench(
        cluster_directory, options.batch_bytes, warmup_s=options.warmup_s, duration_s=options.duration_s, seed=seed
    )
    # By then the segments that expired while the cluster was stopped are deleted.
    time.sleep(options.warmup_s)
    segments = list_segments(cluster_directory)
    report = read_report(cluster_directory, bench)
    jcmd = Path(run_command(ROOT / "bin/find-jdk").strip()) / "bin/jcmd"
    histogram = run_command(jcmd, get_broker(cluster_directory)["pid"], "GC.class_histogram")
    return {
        "cpu_us_per_message": report["brokers"]["cpu_micros_per_message"],
        "p99_ms": report["end_to_end"]["p99_ms"],
        "live_heap_mib": int(histogram.split()[-1]) / 2**20,
        "deleted_segments": len(segments - list_segments(cluster_directory)),
    }


def measure_restart(cluster_directory, options, seed):
    """Kills broker 0 under load, and starts it again at once."""
    log_file = cluster_directory / "logs/node-0.log"
    log_position = log_file.stat().st_size
    bench = start_bench(cluster_directory, options.batch_bytes, warmup_s=3, duration_s=12, faults="4:restart:0", seed=seed)
    while "is serving as" not in (log_text := log_file.read_bytes()[log_position:].decode()):
        if bench.poll() is not None:
            sys.exit(f"broker 0 is not serving at the end of the run: exit_code={bench.returncode}")
        time.sleep(0.02)
    serving_s = get_process_age_s(get_broker(cluster_directory)["pid"])
    read_report(cluster_directory, bench)
    replayed_bytes, open_ms = re.search(r"replayedBytes=(\d+), durationMs=(\d+)", log_text).groups()
    return {"replayed_mib": int(replayed_bytes) >> 20, "store_open_ms": int(open_ms), "serving_after_s": serving_s}


def print_result(label, result):
    print(label, *(f"{name}={round(value, 2)}" for name, value in result.items()), flush=True)


def compare_directories(options):
    options.work_directory.mkdir(parents=True)
    # Node configurations have absolute paths, so every cluster is generated and run at this one.
    cluster_directory = options.work_directory.resolve() / "cluster"
    for day_count in DAY_COUNTS:
        generator = Path(__file__).with_name("generate.sh").resolve()
        run_command(generator, cluster_directory, day_count, options.batch_bytes, "--broker-cpus", options.broker_cpus,
                    "--base-port", options.base_port)
        cluster_directory.rename(options.work_directory / f"days-{day_count}")
    results = {day_count: [] for day_count in DAY_COUNTS}
    for seed in range(1, options.repeats + 1):
        for day_count in DAY_COUNTS:
            shutil.copytree(options.work_directory / f"days-{day_count}", cluster_directory, copy_function=copy_file)
            run_command("sync", "--file-system", cluster_directory)
            run_command(EPOCHLOG, "cluster", "start", "--detach", "--data-directory", cluster_directory)
            try:
                result = measure_load(cluster_directory, options, seed) | measure_restart(cluster_directory, options, seed)
            finally:
                run_command(EPOCHLOG, "cluster", "stop", "--data-directory", cluster_directory)
            print_result(f"run={seed} days={day_count}", result)
            results[day_count].append(result)
            shutil.rmtree(cluster_directory)
    for day_count, runs in results.items():
        print_result(f"median days={day_count}", {name: statistics.median(run[name] for run in runs) for name in runs[0]})
    shutil.rmtree(options.work_directory)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("work_directory", type=Path, help="a new directory; it is deleted unless a run fails")
    parser.add_argument("--batch-bytes", type=int, default=1024, help="the size of a record, and so of a batch")
    parser.add_argument("--broker-cpus", default="0:1:2", help="one CPU list for each broker")
    parser.add_argument("--base-port", type=int, default=9092, help="as for 'cluster start'")
    parser.add_argument("--repeats", type=int, default=3, help="runs for each number of days")
    parser.add_argument("--warmup-s", type=int, default=36, help="load before the measurement")
    parser.add_argument("--duration-s", type=int, default=30, help="measured load")
    compare_directories(parser.parse_args())
