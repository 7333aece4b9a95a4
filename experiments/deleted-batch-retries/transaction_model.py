"""Explores every schedule of one transactional producer without KIP-890 at a leader that deletes records."""

from typing import NamedTuple

from state_search import Violation, check_variants

TRANSACTION_COUNT = 3
BATCHES_PER_TRANSACTION = 2
MARKER = None


class State(NamedTuple):
    # Each entry is MARKER or (sequence, transaction index). Equal sequences have equal content.
    log: tuple = ()
    log_start: int = 0
    # The leader's first offset of the open transaction, or -1.
    open_offset: int = -1
    untracked_end: int = 0
    # The last marker that this leader has appended; a leader change forgets it.
    marker_offset: int = -1
    transaction_index: int = 0
    first_sequence: int = 0
    acknowledged_count: int = 0
    refused: bool = False
    # Whether the previous transaction was refused, and no fault has occurred since.
    recovering: bool = False
    recomputed: bool = False


def find_retained_open_offset(state):
    open_offset = -1
    for offset in range(state.log_start, len(state.log)):
        if state.log[offset] is MARKER:
            open_offset = -1
        elif open_offset < 0:
            open_offset = offset
    return open_offset


def decide_batch(state, sequence, variant):
    """Returns the action, and the offset of the stored batch that it refers to."""
    offsets = [offset for offset, entry in enumerate(state.log) if entry is not MARKER]
    next_sequence = state.log[offsets[-1]][0] + 1 if offsets else 0
    if sequence >= next_sequence:
        return ("append" if sequence == next_sequence else "retry"), -1
    stored_offset = max(offset for offset in offsets if state.log[offset][0] == sequence)
    if 0 <= state.open_offset <= stored_offset:
        return "acknowledge", stored_offset
    if state.marker_offset < stored_offset < state.untracked_end:
        actions = {"UNTRACKED_IS_APPENDED": "append", "UNTRACKED_IS_ACKNOWLEDGED": "acknowledge"}
        return actions.get(variant, "refuse"), stored_offset
    return "append", -1


def send_batch(state, batch_index, variant):
    """Yields the states after a lost and after a delivered response."""
    entry = (state.first_sequence + batch_index, state.transaction_index)
    action, stored_offset = decide_batch(state, entry[0], variant)
    if action == "append":
        if entry in state.log:
            raise Violation("a batch is stored twice")
        open_offset = state.open_offset if state.open_offset >= 0 else len(state.log)
        state = state._replace(log=state.log + (entry,), open_offset=open_offset)
    elif action == "acknowledge" and state.log[stored_offset] != entry:
        raise Violation("an aborted batch stands for its repetition")
    elif action == "refuse" and not state.recomputed:
        raise Violation("a batch is refused without any damage")
    elif action == "refuse" and state.recovering:
        raise Violation("a batch is refused again after the abort")
    yield state
    if action == "refuse":
        yield state._replace(refused=True)
    elif action != "retry" and batch_index == state.acknowledged_count:
        yield state._replace(acknowledged_count=batch_index + 1)


def end_transaction(state, repeats, variant):
    return state._replace(
        log=state.log + (MARKER,),
        open_offset=-1,
        marker_offset=-1 if variant == "MARKER_IS_NO_EVIDENCE" else len(state.log),
        transaction_index=state.transaction_index + 1,
        first_sequence=state.first_sequence + (0 if repeats else BATCHES_PER_TRANSACTION),
        acknowledged_count=0,
        refused=False,
        recovering=state.refused,
    )


def list_successors(state, variant):
    if state.transaction_index == TRANSACTION_COUNT:
        return
    complete = state.acknowledged_count == BATCHES_PER_TRANSACTION
    if complete or state.refused:
        yield end_transaction(state, True, variant)
    if complete:
        yield end_transaction(state, False, variant)
    elif not state.refused:
        yield from send_batch(state, state.acknowledged_count, variant)
        # A later batch follows its stored predecessor without waiting for the response.
        predecessor = (state.first_sequence + state.acknowledged_count, state.transaction_index)
        if predecessor in state.log and state.acknowledged_count + 1 < BATCHES_PER_TRANSACTION:
            yield from send_batch(state, state.acknowledged_count + 1, variant)
    if state.log_start < len(state.log):
        yield state._replace(log_start=state.log_start + 1)

    new_leader = state._replace(marker_offset=-1, recovering=False)
    retained_only = new_leader._replace(open_offset=find_retained_open_offset(state))
    yield retained_only._replace(untracked_end=state.log_start, recomputed=True)
    # The new leader was rebuilt from a snapshot at the log start.
    if variant == "SNAPSHOT_LACKS_OPEN_TRANSACTIONS":
        yield retained_only
    elif variant == "REBUILT_LEADER_REFUSES":
        yield retained_only._replace(untracked_end=state.log_start)
    elif variant == "SNAPSHOT_LACKS_UNTRACKED_END":
        yield new_leader._replace(untracked_end=0)
    else:
        yield new_leader


if __name__ == "__main__":
    check_variants(
        State(),
        list_successors,
        [
            "SNAPSHOT_LACKS_OPEN_TRANSACTIONS",
            "REBUILT_LEADER_REFUSES",
            "SNAPSHOT_LACKS_UNTRACKED_END",
            "UNTRACKED_IS_APPENDED",
            "UNTRACKED_IS_ACKNOWLEDGED",
            "MARKER_IS_NO_EVIDENCE",
        ],
    )
