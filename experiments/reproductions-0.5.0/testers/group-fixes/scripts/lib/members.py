"""KIP-848 members at the protocol level."""
import socket, struct, uuid


def encode_compact_string(text):
    return b"\0" if text is None else bytes([len(text) + 1]) + text.encode()


def encode_heartbeat(group, member_id, epoch, topic):
    """Returns a ConsumerGroupHeartbeat of version 1. Epoch 0 joins."""
    body = struct.pack(">hhih6sb", 68, 1, 7, 6, b"member", 0) + encode_compact_string(group) + encode_compact_string(member_id) + struct.pack(">i", epoch) + b"\0\0"
    body += (struct.pack(">i", 300000) + b"\2" + encode_compact_string(topic) + b"\0\0\1" if epoch == 0 else struct.pack(">i", -1) + b"\0\0\0\0") + b"\0"
    return struct.pack(">i", len(body)) + body


def join_members(port, group, topic, member_count):
    """Joins over one connection, and returns the member IDs. The members then stay for group.consumer.session.timeout.ms."""
    member_ids = [uuid.uuid4().hex for _ in range(member_count)]
    with socket.create_connection(("127.0.0.1", port), 60) as connection, connection.makefile("rb") as stream:
        for index in range(0, member_count, 50):
            connection.sendall(b"".join(encode_heartbeat(group, member_id, 0, topic) for member_id in member_ids[index:index + 50]))
            for _ in member_ids[index:index + 50]:
                response = stream.read(int.from_bytes(stream.read(4)))
                assert response[9:11] == b"\0\0", response
    return member_ids
