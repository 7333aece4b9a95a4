"""Breadth-first search of a model's states."""

from collections import deque


class Violation(Exception):
    pass


def search_states(initial_state, list_successors, variant):
    """Returns the number of visited states, and the first violation or None."""
    visited = {initial_state}
    pending = deque(visited)
    try:
        while pending:
            for successor in list_successors(pending.popleft(), variant):
                if successor not in visited:
                    visited.add(successor)
                    pending.append(successor)
    except Violation as violation:
        return len(visited), violation
    return len(visited), None


def check_variants(initial_state, list_successors, weakened_variants):
    """Requires that DESIGN has no violation, and that each weakened variant has one."""
    for variant in ["DESIGN", *weakened_variants]:
        state_count, violation = search_states(initial_state, list_successors, variant)
        print(f"{variant}: state_count={state_count} violation={violation}")
        if (violation is None) != (variant == "DESIGN"):
            raise SystemExit(f"unexpected result of variant={variant}")
