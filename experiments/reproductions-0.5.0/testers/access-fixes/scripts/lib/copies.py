"""A restored copy of a cluster in a second network namespace. It reaches only the bucket, through a TCP forwarder."""
import contextlib
import ctypes
import socket
import threading

from common import *

CLONE_NEWNET, BUCKET_PORT = 0x40000000, 19300
LIBC = ctypes.CDLL(None, use_errno=True)


def forward_bytes(source, target):
    with contextlib.suppress(OSError):
        while content := source.recv(1 << 16):
            target.sendall(content)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)
    source.close()


def accept_connections(listener):
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(('127.0.0.1', BUCKET_PORT))
        for pair in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=pair, daemon=True).start()


class ClusterCopy(Cluster):
    """Call its methods inside `with copy:`, which switches the calling thread's network namespace."""

    def __init__(self, original):
        (original.directory / 'copy').mkdir()
        super().__init__(original.directory / 'copy')
        self.proof_directory.rmdir()
        self.proof_directory = original.proof_directory / 'copy'
        self.proof_directory.mkdir(mode=0o700)
        self.original, self.settings, self.processes = original, dict(original.settings), original.processes
        self.brokers = [Node(self, node.node_id) for node in original.brokers]
        self.controllers = [Node(self, node.node_id) for node in original.controllers]
        for node in self.list_nodes():
            node.log_path = original.directory / f'copy-{node.node_id}.log'
        self.original_namespace = os.open('/proc/thread-self/ns/net', os.O_RDONLY)
        require_condition(LIBC.unshare(CLONE_NEWNET) == 0, 'cannot create a network namespace')
        self.namespace = os.open('/proc/thread-self/ns/net', os.O_RDONLY)
        subprocess.run(['ip', 'link', 'set', 'lo', 'up'], check=True)
        listener = socket.create_server(('127.0.0.1', BUCKET_PORT))
        self.__exit__()
        threading.Thread(target=accept_connections, args=(listener,), daemon=True).start()

    def __enter__(self):
        require_condition(LIBC.setns(self.namespace, CLONE_NEWNET) == 0, 'setns failed')

    def __exit__(self, *_):
        require_condition(LIBC.setns(self.original_namespace, CLONE_NEWNET) == 0, 'setns failed')

    def start_from_backup(self, name):
        for broker in self.brokers:
            self.run_program(['tar', '-xzf', self.original.directory / f'{name}-{broker.node_id}.tar.gz', '-C', self.directory], quiet=True)
            broker.start_process()
        self.recover_controllers()
        wait_until(lambda: all(node.is_ready() for node in self.list_nodes()), 'the copy to be ready', 120)
        log_message('the copy is running')


def claim_bucket(cluster):
    cluster.run_command('cluster', 'claim-bucket', '--timeout', '60s')
