"""Opens 1,000 connections with mutual TLS to a broker that has just started, and prints its CPU time and heap (journal/security.md).

bin/epochlog cluster start --secure --detach --controllers 1 --set client.tls.provider=auto|jdk
python3 measure_connections.py PID_OF_BROKER_0 KEY_STORE_OF_CLIENT_PROPERTIES
"""
import resource
import socket
import ssl
import subprocess
import sys
from pathlib import Path

CONNECTION_COUNT = 1_000
API_VERSIONS_REQUEST = bytes.fromhex('0000000a0012000000000001ffff')


def measure_heap_bytes(pid):
    return int(subprocess.check_output(['jcmd', pid, 'GC.class_histogram']).split()[-1])


def read_cpu_ms(pid):
    return 10 * sum(map(int, Path(f'/proc/{pid}/stat').read_text().split()[13:15]))


def measure_connections(pid, key_store):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * CONNECTION_COUNT, 2 * CONNECTION_COUNT))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(key_store)
    initial_heap_bytes, initial_cpu_ms = measure_heap_bytes(pid), read_cpu_ms(pid)
    connections = []
    for _ in range(CONNECTION_COUNT):
        connection = socket.create_connection(('127.0.0.1', 9092))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connections.append(context.wrap_socket(connection))
        connections[-1].sendall(API_VERSIONS_REQUEST)
        connections[-1].recv(1)
    print(f'cpu_ms={read_cpu_ms(pid) - initial_cpu_ms}',
          f'heap_bytes_per_connection={(measure_heap_bytes(pid) - initial_heap_bytes) // CONNECTION_COUNT}')


measure_connections(*sys.argv[1:])
