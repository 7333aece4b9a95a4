# A closed standard input or an ASCII locale corrupted what commands sent

**Found by** an independent tester (a model); row D37.

**Symptom.** `produce <&-` appended 1.4 million lines of a JDK file. Without `LANG`, non-ASCII arguments became U+FFFD, and so
another group.

**Cause.** The JVM opened its own file as descriptor 0, and decodes arguments by the locale.

**Fix.** `bin/epochlog` opens a closed descriptor 0 for writing only, and sets `LC_ALL=C.UTF-8`. An argument that still has U+FFFD
is refused.

**Test.** `ClientCommandTest.produceFailsIfStandardInputIsClosed` and `DistributionTest.argumentsAreUtf8InAnyLocale`.

**Cost.** Non-ASCII arguments in another encoding are refused.
