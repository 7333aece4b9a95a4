# A paused coordinator expired its live members

- **Found:** An independent tester (a model) paused it for 50 s without a controller quorum.
- **Cause:** Session timers counted the pause.
- **Fix:** They run on `SessionClock`, which counts a stall of the group thread as 400 ms at most.
- **Test:** `CoordinatorDisruptionTest.excludesOwnPauseFromSessionTimeouts`.
- **Cost:** Five wake-ups per second on a broker with group members.
