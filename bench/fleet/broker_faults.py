"""The faults that run-failover injects into one broker."""

import os
import signal
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

FREEZE_SECONDS = 0.8
FREEZE_PERIOD_SECONDS = 2
BUSY_PROCESS_COUNT = 8
DISK_OPERATIONS_PER_SECOND = 20
PACKET_LOSS_PERCENT = 10
RESET_LOSS_SECONDS = 0.3


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


@contextmanager
def drop_packets(port_range, condition="", hooks=("input", "output")):
    """Drops this machine's packets from or to port_range that match the nftables condition."""
    rules = "".join(f"tcp {field} {port_range} {condition} drop\n" for field in ("sport", "dport"))
    chains = "".join(f"chain {hook} {{\ntype filter hook {hook} priority 0\n{rules}}}\n" for hook in hooks)
    subprocess.run(["nft", "-f", "-"], input=f"table ip epochlog_fault {{\n{chains}}}\n", text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete table ip epochlog_fault"], check=True)


def restart_after_signal(broker, signal_number, end_time):
    os.kill(broker.read_pid(), signal_number)
    broker.wait_for_exit()
    sleep_until(end_time)
    broker.start_process()


def kill_process(broker, end_time):
    restart_after_signal(broker, signal.SIGKILL, end_time)


def stop_process(broker, end_time):
    restart_after_signal(broker, signal.SIGTERM, end_time)


def kill_without_resets(broker, end_time):
    with drop_packets(broker.base_port):
        os.kill(broker.read_pid(), signal.SIGKILL)
        time.sleep(RESET_LOSS_SECONDS)
    sleep_until(end_time)
    broker.start_process()


def freeze_process(broker, end_time):
    os.kill(broker.read_pid(), signal.SIGSTOP)
    sleep_until(end_time)
    os.kill(broker.read_pid(), signal.SIGCONT)


def freeze_repeatedly(broker, end_time):
    while time.time() + FREEZE_SECONDS < end_time:
        freeze_process(broker, time.time() + FREEZE_SECONDS)
        time.sleep(FREEZE_PERIOD_SECONDS - FREEZE_SECONDS)


def starve_cpu(broker, end_time):
    command = ["timeout", f"{end_time - time.time():.1f}", "taskset", "-c", broker.cpu_list, "sha1sum", "/dev/zero"]
    # The scheduler treats the processes of one session as one group.
    processes = [subprocess.Popen(command, start_new_session=True) for _ in range(BUSY_PROCESS_COUNT)]
    for process in processes:
        process.wait()


def throttle_disk(broker, end_time):
    """Needs the blkio controller of cgroup version 1."""
    device_number = broker.directory.stat().st_dev
    device_directory = Path(f"/sys/dev/block/{os.major(device_number)}:{os.minor(device_number)}").resolve()
    if (device_directory / "partition").exists():
        device_directory = device_directory.parent
    device = (device_directory / "dev").read_text().strip()
    pid = broker.read_pid()
    cgroup = Path(f"/sys/fs/cgroup/blkio/epochlog-fault-{pid}")
    cgroup.mkdir()
    try:
        (cgroup / "blkio.throttle.write_iops_device").write_text(f"{device} {DISK_OPERATIONS_PER_SECOND}")
        (cgroup / "cgroup.procs").write_text(str(pid))
        sleep_until(end_time)
    finally:
        (cgroup.parent / "cgroup.procs").write_text(str(pid))
        cgroup.rmdir()


def lose_packets(broker, end_time):
    # TCP repeats a packet that the local output hook drops at once, so only arriving packets count as lost.
    with drop_packets(broker.cluster_port_range, f"numgen random mod 100 < {PACKET_LOSS_PERCENT}", ["input"]):
        sleep_until(end_time)


def disconnect_machine(broker, end_time):
    with drop_packets(broker.cluster_port_range):
        sleep_until(end_time)


FAULTS = {
    "kill": kill_process,
    "stop": stop_process,
    "lost-resets": kill_without_resets,
    "freeze": freeze_process,
    "repeated-freezes": freeze_repeatedly,
    "starved-cpu": starve_cpu,
    "slow-disk": throttle_disk,
    "packet-loss": lose_packets,
    "cut-off": disconnect_machine,
}
MACHINE_FAULTS = {"packet-loss", "cut-off"}
