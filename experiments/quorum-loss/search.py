"""Breadth-first search over the states of a model."""

from collections import deque


def find_trace(initial_state, list_steps, is_target):
    """Returns the number of reached states, and the step names of a shortest path to a target state or None."""
    traces = {initial_state: []}
    queue = deque(traces)
    while queue:
        state = queue.popleft()
        if is_target(state):
            return len(traces), traces[state]
        for step_name, next_state in list_steps(state):
            if next_state not in traces:
                traces[next_state] = [*traces[state], step_name]
                queue.append(next_state)
    return len(traces), None
