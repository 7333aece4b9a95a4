"""Explores refused and reordered batches of one transactional producer that keeps its epoch, and commits despite errors."""

from typing import NamedTuple

from state_search import Violation, check_variants

TRANSACTION_COUNT = 3
BATCHES_PER_TRANSACTION = 3


class State(NamedTuple):
    transaction_index: int = 0
    # The sequences of the current transaction that have neither an acknowledgement nor a final error.
    unanswered: frozenset = frozenset(range(BATCHES_PER_TRANSACTION))
    # The stored sequences of the current transaction, in log order.
    stored: tuple = ()
    # The last stored sequence of the producer, or -1.
    last_sequence: int = -1
    rollback_only: bool = False
    unsent_report_count: int = 0
    # Whether this transaction had an invalid batch, a batch out of order, or a recreation.
    faulty: bool = False


def refuse_batch(state, sequence, variant):
    state = state._replace(unanswered=state.unanswered - {sequence})
    if variant == "REFUSAL_IS_NOT_REPORTED":
        return state
    if variant == "ERROR_PRECEDES_REPORT":
        return state._replace(unsent_report_count=state.unsent_report_count + 1)
    return state._replace(rollback_only=True)


def decide_batch(state, sequence, variant):
    """The batch is valid, and repeated on its connection."""
    if sequence > min(state.unanswered):
        state = state._replace(faulty=True)
    if sequence in state.stored:
        return state._replace(unanswered=state.unanswered - {sequence})
    follows_gap = sequence > state.last_sequence + 1
    if follows_gap and (state.stored or variant == "EVERY_GAP_FAILS"):
        return refuse_batch(state, sequence, variant)
    if sequence <= state.last_sequence and variant != "SKIPPED_BATCH_IS_APPENDED":
        return refuse_batch(state, sequence, variant)
    return state._replace(stored=state.stored + (sequence,), last_sequence=sequence)


def list_successors(state, variant):
    if state.transaction_index == TRANSACTION_COUNT:
        return
    if state.unsent_report_count:
        yield state._replace(rollback_only=True, unsent_report_count=0)
    if state.unanswered and not state.stored:
        # The topic is recreated before the transaction's first append.
        yield state._replace(last_sequence=-1)
    for sequence in state.unanswered:
        yield decide_batch(state, sequence, variant)
        if sequence not in state.stored:
            yield refuse_batch(state._replace(faulty=True), sequence, variant)
    first_sequence = state.transaction_index * BATCHES_PER_TRANSACTION
    next_sequence = first_sequence + BATCHES_PER_TRANSACTION
    if not state.unanswered:
        if not state.rollback_only and state.stored != tuple(range(first_sequence, next_sequence)):
            raise Violation(f"a commit has sequences={state.stored}")
        if state.rollback_only and not state.faulty:
            raise Violation("a transaction without a fault cannot commit")
    # The client can abort at any time.
    yield State(state.transaction_index + 1, frozenset(range(next_sequence, next_sequence + BATCHES_PER_TRANSACTION)),
                last_sequence=state.last_sequence)


if __name__ == "__main__":
    check_variants(
        State(),
        list_successors,
        ["REFUSAL_IS_NOT_REPORTED", "ERROR_PRECEDES_REPORT", "EVERY_GAP_FAILS", "SKIPPED_BATCH_IS_APPENDED"],
    )
