#!/usr/bin/env python3
"""Controllers X, Y and Z commit entries in pairs. X reboots, possibly on a snapshot, and each variant is a rule for its join."""

import sys
from typing import NamedTuple

from search import find_trace

MAX_ENTRY_COUNT = 3
MAX_TOKEN = 3

# By variant: whether it is safe, X joins after a power loss, X joins after a clean stop, and X continues with a returning Z.
EXPECTED_RESULTS = {
    "all-peers (R13)": (True, False, False, True),
    "any-peer": (False, True, True, True),
    "any-peer-after-clean-stop": (False, False, True, True),
    "exclusive-peer": (True, True, True, False),
    "exclusive-peer-revoked-alone": (False, True, True, True),
    "exclusive-peer-from-clean-stop": (True, False, True, True),
}


class Disk(NamedTuple):
    entry_count: int = 0
    stopped_cleanly: bool = False
    token: int = 0  # above 0, X has promised to form no majority without Y until Y has dropped that token


class State(NamedTuple):
    disk: Disk = Disk()
    snapshot: Disk = Disk()
    joined: bool = True
    y_count: int = 0
    z_count: int = 0
    y_token: int = 0
    last_token: int = 0
    committed_count: int = 0
    entry_lost: bool = False


def commit_entry(state, pair):
    counts = {"X": state.disk.entry_count, "Y": state.y_count, "Z": state.z_count}
    entry_count = max(counts[node] for node in pair) + 1
    counts.update(dict.fromkeys(pair, entry_count))
    return state._replace(
        disk=state.disk._replace(entry_count=counts["X"]), y_count=counts["Y"], z_count=counts["Z"],
        committed_count=entry_count, entry_lost=entry_count <= state.committed_count)


def join_quorum(state, peers):
    counts = [state.disk.entry_count, *({"Y": state.y_count, "Z": state.z_count}[peer] for peer in peers)]
    return state._replace(disk=Disk(max(counts)), joined=True, y_token=0 if "Y" in peers else state.y_token)


def add_promise(state):
    token = state.last_token + 1
    return state._replace(disk=state.disk._replace(token=token), y_token=token, last_token=token)


def stop_cleanly(state, variant):
    if variant == "exclusive-peer-from-clean-stop" and state.last_token < MAX_TOKEN:
        state = add_promise(state)
    return state._replace(disk=state.disk._replace(stopped_cleanly=True), joined=False)


def list_steps(state, variant, live_peers="YZ"):
    for pair in ("XY", "XZ", "YZ"):
        is_available = all(state.joined if node == "X" else node in live_peers for node in pair)
        if is_available and state.committed_count < MAX_ENTRY_COUNT and not (pair == "XZ" and state.disk.token):
            yield f"{pair} commit", commit_entry(state, pair)
    yield "snapshot of X", state._replace(snapshot=state.disk)
    if state.joined:
        yield "X loses power", state._replace(joined=False)
        yield "X stops", stop_cleanly(state, variant)
        if variant in ("exclusive-peer", "exclusive-peer-revoked-alone") and "Y" in live_peers:
            if state.last_token < MAX_TOKEN:
                yield "X promises Y", add_promise(state)
            yield "X revokes at Y", state._replace(disk=state.disk._replace(token=0), y_token=0)
        if variant == "exclusive-peer-revoked-alone":
            yield "X revokes alone", state._replace(disk=state.disk._replace(token=0))
        return
    yield "X returns to the snapshot", state._replace(disk=state.snapshot)
    if len(live_peers) == 2:
        yield "X joins with YZ", join_quorum(state, live_peers)
    for peer in live_peers:
        if (variant == "any-peer" or (variant == "any-peer-after-clean-stop" and state.disk.stopped_cleanly)
                or (peer == "Y" and 0 < state.disk.token == state.y_token)):
            yield f"X joins with {peer}", join_quorum(state, peer)


def can_commit(state, variant, live_peer):
    return find_trace(state, lambda current: list_steps(current, variant, live_peer), lambda current: current.committed_count > 0)[1] is not None


def check_variant(variant):
    state_count, trace = find_trace(State(), lambda state: list_steps(state, variant), lambda state: state.entry_lost)
    # Z has been dead for a while. The other three results differ in what fails next.
    initial = add_promise(State()) if variant in ("exclusive-peer", "exclusive-peer-revoked-alone") else State()
    results = (trace is None, can_commit(initial._replace(joined=False), variant, "Y"),
               can_commit(stop_cleanly(initial, variant), variant, "Y"), can_commit(initial, variant, "Z"))
    print(f"{variant}: {state_count} states, {'; '.join(trace) if trace else 'no violation'}\n"
          f"  joins_after_power_loss={results[1]} joins_after_clean_stop={results[2]} continues_with_returning_peer={results[3]}")
    return results == EXPECTED_RESULTS[variant]


sys.exit(not all([check_variant(variant) for variant in EXPECTED_RESULTS]))
