"""File systems with a volatile write cache, and a bucket, for the cluster of $REPRODUCTIONS/core/lib."""
import os, pathlib, random, subprocess, sys
REPRODUCTIONS = pathlib.Path(os.environ["REPRODUCTIONS"])
sys.path.insert(0, str(REPRODUCTIONS / "core/lib"))
sys.path.append(str(REPRODUCTIONS / "tiering/lib"))
from cluster import *
import bucket


class Device:
    def __init__(self, cluster, node, file_system):
        executable = cluster.directory / "faulty_device"
        if not executable.exists():
            flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True).split()
            subprocess.run(["gcc", "-O2", "-o", executable, REPRODUCTIONS / "storage/lib/faulty_device.c", *flags], check=True)
        self.fuse_directory, self.mount_point, self.file_system = cluster.directory / f"disk-device-{node.node_id}", node.data_directory, file_system
        self.fuse_directory.mkdir()
        self.mount_point.mkdir()
        self.image = self.fuse_directory / "disk"
        self.process = subprocess.Popen([executable, "3072" if node.is_broker else "512", self.fuse_directory])
        assert wait_until(self.image.exists, 10)
        subprocess.run(["mkfs.ext4", "-qF", "-b", "4096", "-m", "0", "-E", "nodiscard,assume_storage_prezeroed=1", self.image] if file_system == "ext4" else ["mkfs.xfs", "-qfK", self.image], check=True)
        self.mount_file_system()

    def mount_file_system(self):
        subprocess.run(["mount", "-t", self.file_system, "-o", "loop", self.image, self.mount_point], check=True)

    def send_command(self, command):
        with open(self.fuse_directory / "control", "r+b", buffering=0) as control:
            control.write(command.encode())

    def restore_power(self):
        assert wait_until(lambda: subprocess.run(["umount", self.mount_point], capture_output=True).returncode == 0, 20), "umount failed"
        self.send_command("on")
        self.mount_file_system()

    def close_device(self):
        subprocess.run(["umount", "-l", self.mount_point], capture_output=True)
        subprocess.run(["umount", "-l", self.fuse_directory], capture_output=True)
        try:
            self.process.wait(10)
        except subprocess.TimeoutExpired:
            self.process.kill()


def add_cleanup(cluster, cleanup):
    release_resources = cluster.release_resources
    cluster.release_resources = lambda: (release_resources(), cleanup())


def attach_devices(cluster, nodes):
    for node in nodes:
        node.device = Device(cluster, node, ["ext4", "xfs"][node.index % 2])
        add_cleanup(cluster, node.device.close_device)


def cut_power(nodes):
    """Stops `nodes`, reverts a random part of their unflushed sectors, and mounts their file systems again."""
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
        node.device.send_command(f"cut {random.choice([10, 50, 90, 100])}")
    for node in nodes:
        node.stop_process()
    for node in nodes:
        node.delete_proofs()
        node.device.restore_power()


def start_bucket(cluster):
    cluster.bucket = bucket.Bucket(cluster.directory / "disk-bucket")
    add_cleanup(cluster, cluster.bucket.close)
    os.environ.update(bucket.ENVIRONMENT)
    for broker in cluster.brokers:
        broker.settings.update({**bucket.SETTINGS, "object.store.object.bytes": 150000, "object.store.upload.delay.ms": 4000, "object.store.timeout.ms": 3000})
