"""Explores every schedule of one idempotent producer that renumbers a batch whose original may be deleted."""

from typing import NamedTuple

from state_search import Violation, check_variants

MAX_IN_FLIGHT_COUNT = 5
MIN_SUCCESSOR_COUNT = 10
BATCH_COUNT = 13


class State(NamedTuple):
    # Whether the client sends no later batch while one waits for its retry. None until it is chosen.
    retries_in_order: bool | None = None
    # The batches below this index are stored, in order.
    stored_count: int = 0
    in_flight: tuple = ()
    awaiting_retry: frozenset = frozenset()


def is_proven_answered(state, batch_index, variant):
    required_count = MAX_IN_FLIGHT_COUNT - 1 if variant == "FEWER_SUCCESSORS_THAN_IN_FLIGHT" else MIN_SUCCESSOR_COUNT
    granted = state.retries_in_order or variant == "EVERY_CLIENT_RETRIES_IN_ORDER"
    return granted and state.stored_count - batch_index - 1 >= required_count


def list_successors(state, variant):
    if state.retries_in_order is None:
        yield from (State(retries_in_order=ordered) for ordered in (False, True))
        return
    # Any error can start a new epoch, in which the client resends these. The leader appends one that it takes for answered.
    for batch_index in (*state.in_flight, *state.awaiting_retry):
        if is_proven_answered(state, batch_index, variant):
            raise Violation("a renumbered batch is stored twice")
    if len(state.in_flight) < MAX_IN_FLIGHT_COUNT:
        if state.stored_count < BATCH_COUNT and not (state.retries_in_order and state.awaiting_retry):
            yield state._replace(stored_count=state.stored_count + 1, in_flight=state.in_flight + (state.stored_count,))
        if state.awaiting_retry:
            oldest = min(state.awaiting_retry)
            yield state._replace(in_flight=state.in_flight + (oldest,), awaiting_retry=state.awaiting_retry - {oldest})
    if state.in_flight:
        # Responses arrive in order. A retriable error after the append extends to the batches behind it, as a lost connection does.
        yield state._replace(in_flight=state.in_flight[1:])
        failed_count = 1 if variant == "ERROR_IS_NOT_EXTENDED" else len(state.in_flight)
        awaiting_retry = state.awaiting_retry | set(state.in_flight[:failed_count])
        if len(awaiting_retry) <= MAX_IN_FLIGHT_COUNT:
            yield state._replace(in_flight=state.in_flight[failed_count:], awaiting_retry=awaiting_retry)


if __name__ == "__main__":
    check_variants(
        State(),
        list_successors,
        ["EVERY_CLIENT_RETRIES_IN_ORDER", "FEWER_SUCCESSORS_THAN_IN_FLIGHT", "ERROR_IS_NOT_EXTENDED"],
    )
