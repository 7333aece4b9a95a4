#!/usr/bin/env python3
"""Leadership moves from A (epoch 1) to B (epoch 2). Both are the ISR, and C follows outside it. A log is a tuple of its records' epochs."""

import sys
from typing import NamedTuple

from search import find_trace

MAX_RECORD_COUNT = 3

# By variant: whether it is safe, and whether it acknowledges a write after the move without a reply of the controller.
EXPECTED_RESULTS = {
    "await-commit (R3)": (True, False),
    "resume-old-epoch": (False, True),
    "start-with-isr": (False, True),
    "start-with-isr-and-force-to-high-watermark": (False, True),
}


class State(NamedTuple):
    a_log: tuple = ()
    b_log: tuple = ()
    c_log: tuple = ()
    c_high_watermark: int = 0
    acknowledged: tuple = ()
    proposed_start: int | None = None  # set by the move
    committed_start: int | None = None
    has_reply: bool = False
    writes_after_move: bool = False
    violation: str | None = None


def acknowledge_log(state, log):
    return state._replace(a_log=log, b_log=log, acknowledged=log, writes_after_move=state.proposed_start is not None)


def force_election(state, variant):
    """R9: C must keep each acknowledged record that it has, and no other record at an acknowledged offset."""
    log = state.c_log
    if state.committed_start is not None:
        log = log[:state.committed_start]
    elif variant == "start-with-isr-and-force-to-high-watermark" and state.proposed_start is not None:
        log = log[:state.c_high_watermark]
    if any(own != acknowledged for own, acknowledged in zip(log, state.acknowledged)):
        return state._replace(violation="C serves another record at an acknowledged offset")
    if len(log) < min(len(state.c_log), len(state.acknowledged)) and state.c_log[len(log)] == state.acknowledged[len(log)]:
        return state._replace(violation="C discards an acknowledged record")
    return state


def list_steps(state, variant):
    if state.proposed_start is None:
        if len(state.a_log) < MAX_RECORD_COUNT - 1:
            yield "A appends", state._replace(a_log=state.a_log + (1,))
        yield "B copies, and A acknowledges", acknowledge_log(state, state.a_log)
        yield "C copies", state._replace(c_log=state.a_log, c_high_watermark=len(state.acknowledged))
        yield "B is elected, and proposes its start", state._replace(proposed_start=len(state.b_log))
        return
    yield "the start commits", state._replace(committed_start=state.proposed_start)
    if state.committed_start is not None:
        yield "B learns of the commit", state._replace(has_reply=True)
    if len(state.b_log) < MAX_RECORD_COUNT:
        if state.has_reply or variant.startswith("start-with-isr"):
            yield "B acknowledges in epoch 2", acknowledge_log(state, state.b_log + (2,))
        elif variant == "resume-old-epoch":
            yield "A acknowledges in epoch 1", acknowledge_log(state, state.a_log + (1,))
    if state.committed_start is not None and 1 in state.acknowledged[state.committed_start:]:
        yield "a consumer validates epoch 1", state._replace(violation="the lineage excludes an acknowledged record")
    yield "A and B are lost, and C is forced", force_election(state, variant)


def check_variant(variant):
    def list_named_steps(state):
        return ((f"{name}: {result.violation}" if result.violation else name, result) for name, result in list_steps(state, variant))

    state_count, trace = find_trace(State(), list_named_steps, lambda state: state.violation)
    writes = find_trace(State(), list_named_steps, lambda state: state.writes_after_move and not state.has_reply)[1] is not None
    print(f"{variant}: {state_count} states, writes_without_reply={writes}, {'; '.join(trace) if trace else 'no violation'}")
    return (trace is None, writes) == EXPECTED_RESULTS[variant]


sys.exit(not all([check_variant(variant) for variant in EXPECTED_RESULTS]))
