"""The brokers and controllers of a benchmark on several hosts."""

import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from dataclasses import dataclass, field
from pathlib import Path

HOME_DIRECTORY = Path(__file__).resolve().parents[2]
PORTS_PER_NODE = 3
FIRST_CONTROLLER_ID = 1000
HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
SERIES_PATTERN = re.compile(r"^((?:epochlog|process)_\w+) (?!0(?:\.0)?$)(\S+)$", re.MULTILINE)


def fetch_url(url, timeout_seconds=5):
    """Returns the body, or None if the server does not answer with a success."""
    try:
        with HTTP_CLIENT.open(url, timeout=timeout_seconds) as response:
            return response.read()
    except OSError:
        return None


@dataclass(eq=False)
class Node:
    """A node that start-node runs. The methods that use its process or files work only on its host."""

    role: str
    node_id: int
    host: str
    base_port: int
    directory: Path
    settings: list = field(default_factory=list)
    controllers: list = field(default_factory=list)
    jvm_options: str = ""

    def __post_init__(self):
        self.data_directory = self.directory.resolve() / "data"

    def get_peer_address(self):
        return f"{self.host}:{self.base_port + 1}"

    def start_process(self):
        endpoints = ",".join(f"{node.node_id}@{node.get_peer_address()}" for node in self.controllers)
        command = [HOME_DIRECTORY / "bench/fleet/start-node", self.role, str(self.node_id), f"{self.host}:{self.base_port}"]
        environment = os.environ | {"EPOCHLOG_JVM_OPTIONS": self.jvm_options}
        subprocess.run([*command, endpoints, self.directory, *self.settings], check=True, start_new_session=True, env=environment)

    def initialize_cluster(self, home_directory=HOME_DIRECTORY):
        """Blocks until the controllers run. A failure is only printed, because releases before 0.4.0 lack the command."""
        subprocess.run([home_directory / "bin/epochlog", "cluster", "init", "--config", self.directory / "node.properties", "--timeout=120s"],
                       stdout=sys.stderr)

    def read_pid(self):
        return int((self.directory / "node.pid").read_text())

    def is_running(self):
        return (self.directory / "node.pid").exists() and os.path.exists(f"/proc/{self.read_pid()}/exe")

    def is_ready(self):
        return fetch_url(f"http://{self.host}:{self.base_port + 2}/health/ready") is not None

    def fetch_metrics_text(self):
        return (fetch_url(f"http://{self.host}:{self.base_port + 2}/metrics", 3) or b"").decode()

    def fetch_metrics(self):
        """Returns the series without labels that are not 0, by name. It is empty if the node does not answer."""
        return {name.removeprefix("epochlog_"): float(value) for name, value in SERIES_PATTERN.findall(self.fetch_metrics_text())}

    def wait_for_exit(self):
        while self.is_running():
            time.sleep(0.05)

    def kill_process(self):
        if self.is_running():
            os.kill(self.read_pid(), signal.SIGKILL)
            self.wait_for_exit()

    def evict_page_cache(self):
        for file in filter(Path.is_file, self.data_directory.rglob("*")):
            with open(file) as stream:
                os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def delete_data(self):
        self.kill_process()
        shutil.rmtree(self.data_directory, ignore_errors=True)
