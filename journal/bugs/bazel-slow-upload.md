# Bazel never finished an upload of over 10 minutes

**How it showed.** 22 MB at 256 kbit/s started again after 600 s.

**Found by.** A tester of the connectors.

**Cause.** `bazelrc` set `--remote_timeout=600`, which Bazel applies to a whole transfer.

**Fix.** It sets 7 days. Pings find a silent gateway, within the same 600 s.

**Tests.** `TestBazelGivesUpOnSilenceAndNotOnALongTransfer` checks the flags, since the real transfer takes 12 minutes.

**Cost.** One ping a minute on a quiet connection.
