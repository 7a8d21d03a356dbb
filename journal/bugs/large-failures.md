# Failures that killed a scheduler, or never fitted in a fact

**How it showed.** With `--keep-going`, 999 failures below a step with a name of 8 MiB filled each scheduler in turn. With a name of 200 kB the build never ended.

**Cause.** Each failure copied the names in its chain, uncounted. A result that was too large lost its outputs and kept its later failures, so the ledger dropped it.

**Fix.** Names in a chain are cut at 4 KiB, and a failure's own step and message at 1 MiB. All count towards the 16 MiB at which the build ends. A result that is too large keeps only `limit_exceeded`.

**Tests.** `TestFailuresDoNotEachCopyALongName` and `TestAResultAlwaysFitsInAFact`.

**Cost.** Such names end in an ellipsis.
