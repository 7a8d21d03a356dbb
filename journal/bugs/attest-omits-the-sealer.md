# `attest` omitted the builder that sealed a recipe

**Found by.** A tester of the connectors.

**How it showed.** It signed a build whose recipe a quarantined builder had sealed, and did not name that builder.

**Cause.** It went by `steps`, which leaves out sealers.

**Fix.** It searches the build for them, which leaders of 0.8 answer too. They are listed with `seals`, and their quarantine counts.

**Tests.** `TestAStatementHeedsTheBuilderThatSealed`.
