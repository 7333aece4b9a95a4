#!/usr/bin/env python3
"""Usage: measure_failover.py RELEASE_DIRECTORY [OPTION of cluster start]...

Kills each broker of a new local cluster in turn, and prints the milliseconds until the controller has committed its failure."""

import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path


def run_cluster_command(*arguments):
    subprocess.run([f"{sys.argv[1]}/bin/epochlog", "cluster", *arguments, "--data-directory", directory], check=True, stdout=subprocess.DEVNULL)


with tempfile.TemporaryDirectory(dir=".") as directory:
    run_cluster_command("start", "--detach", *sys.argv[2:])
    try:
        delays_ms = []
        for node in json.loads(Path(directory, "cluster.json").read_text())["nodes"]:
            if node["role"] == "broker":
                time.sleep(3)
                kill_time = time.time()
                os.kill(node["pid"], signal.SIGKILL)
                time.sleep(2)
                log_text = "".join(file.read_text() for file in Path(directory, "logs").iterdir())
                timestamp = re.search(rf"^(\S+) .*Broker {node['id']}#1 is down", log_text, re.MULTILINE)[1]
                delays_ms.append(round(1000 * (datetime.fromisoformat(timestamp).timestamp() - kill_time)))
                run_cluster_command("start-node", f"--node-id={node['id']}")
        print(*sys.argv[1:], delays_ms)
    finally:
        run_cluster_command("stop")
