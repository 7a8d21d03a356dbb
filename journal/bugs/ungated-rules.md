# Nothing noticed a changed rule of the ledger that lacked its gate

**Found by.** A reviewer of the design, by reading.

**How it would show.** Old and new schedulers apply the same facts, and hold different states from then on.

**Cause.** Only new fields are gated by construction, and the upgrade's test made its "next release" from the same rules.

**Fix.** `test/upgrade` builds the real last release. `TestSchedulersOfTwoReleasesComeToTheSameState` runs builds, checks, conflicts, pins and quarantines under a leader of each, stops one scheduler of each at the same fact, and compares every row.

**Limits.** It sees only the rules that its client reaches. Running schedulers do not compare their states.

**Cost.** None in the product.
