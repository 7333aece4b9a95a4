# `group undelete` silently omitted the offsets of deleted topics

**Found by** an independent tester, a model. After `group undelete` and then `topic undelete`, the group had no offsets in that topic.

**Cause.** The command commits as a client does, which is impossible for a hidden topic, so the coordinator omits those offsets.

**Fix.** The command warns, names the hidden topics that `--topic` selects, and tells how to restore their offsets.

**Option.** A warning only for the group's own topics needs a new response field. This one also works with 0.4.0, but can name topics that the group never read.

**Test.** `UndeleteCommandTest`.
