# A workspace step's reports changed its output

**Found by.** A tester of the sandbox.

**How it showed.** `--check` failed as `nondeterministic` for a test that wrote its report in only one run. A report that was a link took its target out of `out`, and the step stayed a hit after that link was pointed elsewhere.

**Cause.** Reports were cut from the finished tree, by the paths that their links led to. The emptied parents stayed. And the record of observations was closed by then.

**Fix.** The entry at a report's path is left out while the tree is compared with the inputs, whether or not there is one (`outputs/omissions.go`). So are its removal, and new parents that hold nothing else.
The way to each report, and the inputs in it, join the record.

**Cost.** `out` loses an empty new directory above a report even if the step made it on purpose, unless it is among `directories`. The target of a report that is a link is now compared.

**Tests.** `TestReportsChangeNoOutput` and `TestWhatTheBuilderLooksAtDecidesAHit`.
