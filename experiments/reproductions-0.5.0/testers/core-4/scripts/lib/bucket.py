"""Starts a Garage server on loopback, and configures a cluster for it."""
import os, subprocess
from cluster import wait_until
PORT, ACCESS_KEY_ID, SECRET = 23900, "GK" + "0" * 24, "0" * 64


def start_bucket(cluster):
    directory = cluster.directory / "disk-bucket"
    directory.mkdir()
    (directory / "garage.toml").write_text(
        f'metadata_dir = "{directory}/metadata"\ndata_dir = "{directory}/objects"\nreplication_factor = 1\ncompression_level = "none"\n'
        f'rpc_bind_addr = "127.0.0.1:{PORT + 1}"\nrpc_public_addr = "127.0.0.1:{PORT + 1}"\nrpc_secret = "{SECRET}"\n'
        f'[s3_api]\ns3_region = "us-east-1"\napi_bind_addr = "127.0.0.1:{PORT}"\n')
    garage = [os.environ["EPOCHLOG_TEST_GARAGE"], "-c", directory / "garage.toml"]
    cluster.processes.append(subprocess.Popen([*garage, "server"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

    def run_garage(*arguments, check=True):
        return subprocess.run([*garage, *arguments], capture_output=True, text=True, check=check)
    assert wait_until(lambda: run_garage("status", check=False).returncode == 0, 60), "Garage has not started"
    run_garage("layout", "assign", "--zone", "test", "--capacity", "10G", run_garage("node", "id", "--quiet").stdout.split("@")[0])
    run_garage("layout", "apply", "--version", "1")
    run_garage("key", "import", "--yes", ACCESS_KEY_ID, SECRET)
    run_garage("bucket", "create", "records")
    run_garage("bucket", "allow", "--read", "--write", "records", "--key", ACCESS_KEY_ID)
    os.environ.update(AWS_ACCESS_KEY_ID=ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY=SECRET, AWS_EC2_METADATA_DISABLED="true")
    cluster.settings.update({"object.store.bucket": "records", "object.store.region": "us-east-1", "object.store.endpoint": f"http://127.0.0.1:{PORT}",
                             "object.store.object.bytes": 16384, "object.store.upload.delay.ms": 1500})
