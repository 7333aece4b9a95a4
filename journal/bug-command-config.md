# Valid `--command-config` files stopped the command

**Found by** a check of the archive; row N15.

**Symptom.** `request.timeout.ms=20000`, or a comment in ISO 8859-1, gave an error.

**Cause.** The API timeout stayed at 15 s, below the request timeout, and the whole file had to be UTF-8.

**Fix.** The API timeout is at least the file's request timeout, and only values must be UTF-8.

**Test.** `ClientCommandTest.acceptsOneTimeoutAndLatin1Comment`.

**Cost.** None.
