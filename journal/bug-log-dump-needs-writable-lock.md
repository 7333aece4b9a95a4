# `log dump` refused a read-only mount, or a copy without `.lock`

**Found by** a model, as a suspected regression of the [directory lock](bug-deleted-lock-file.md). It is older: 0.3.1 and 0.3.2 refuse both with the same errors.

**Cause.** The command recognized a data directory by `.lock`, and opened that file for writing.

**Fix.** It looks for an identity file, locks the directory, and takes a shared lock on `.lock` if that exists.

**Test.** `LogDumpTest.readsDirectoryWithoutLockFileOnlyIfItsBrokerIsStopped`. The summary, `--wal` and `--partition` were also run on a read-only bind mount.

**Cost.** A running broker of 0.3.1 or earlier whose `.lock` was deleted is not noticed. The command still writes nothing.
