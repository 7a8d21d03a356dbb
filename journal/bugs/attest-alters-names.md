# `attest` altered names that are not UTF-8

**Found by.** A reader of the journal.

**How it showed.** The statement named a file that the output did not have, and two files could share a name.

**Cause.** JSON replaces such bytes.

**Fix.** It refuses, and gives the name.

**Tests.** `TestNoStatementAltersAName`.
