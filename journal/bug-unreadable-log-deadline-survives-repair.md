# The deadline for an unreadable offsets log survived its repair

- **Found:** A model that reviewed the unreleased code, from which the fix is ported.
- **Cause:** Only a hand-over cleared the 5 s deadline, so any later read failure moved the leader at once.
- **Fix:** A report more than 5 s after the deadline starts a new one.
- **Test:** `UnreadableLogDeadlineTest`.
- **Cost:** Reads that each take over 10 s to fail do not cause this hand-over.
