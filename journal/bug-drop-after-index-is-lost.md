# Local copies were dropped after the bucket had lost their index

**Found by** an independent tester (a model): `tiering/records-dropped-after-index-object-is-lost`. H17 and L21 belong here.

**Symptom.** A leader dropped 18 of 20 records after the loss of the root, and the next leader could read none.

**Cause.** The drop found its object through the cache, and checked only the size of the data object.

**Fix.** `LocalDrops` reads the marker, root, state, pages and data without the cache. A lost root or page is stored again from the cache; otherwise the index is cut before it, or restarted if nothing is dropped. With dropped records behind
a lost index, drops stop, and `cluster health` names both exits. The garbage collector checks the root first, and keeps data objects beyond the pointer while uploads are behind.

**Test.** `LostObjectTest`. It detects the mutation `S7_DROP_IGNORES_LOST_OBJECT`; 24 seeds did not.

**Cost.** Each object is read once more, with about six further requests. Its CPU time was not measured.

**A failure.** At first one timeout ended a whole check. Two of 200 seeds then never finished a comparison under 3% of faults, so each read is now tried three times. A tester then showed that periodic outages
restarted a restored leader's scan forever; a scan now repeats the failed object for some minutes (`scanOfUploadsContinuesAfterOutages`).
