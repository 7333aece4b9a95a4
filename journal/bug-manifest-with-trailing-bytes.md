# Trailing bytes in one manifest copy discarded the store

An independent tester (a model) showed this on real processes. With zeros appended to `manifest.1`, the broker declared both
copies lost and quarantined its segments.

**Cause.** Bytes after the last entry passed as a torn write only if the second copy ended before them.

**Fix.** They are also ignored if the first copy ends before them, since an entry reaches that copy first.

**Test.** `ManifestTest.bytesAfterTheEndOfOneCopyLoseNothing`.

**Cost.** None.
