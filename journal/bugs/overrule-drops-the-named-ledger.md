# An overrule dropped the ledger that it named

**How it showed.** Under a new key, two of three schedulers had empty disks. `overrule` named the third's ledger as kept. With `--force` it exited with 2, and yet the two founded an empty ledger.

**Found by.** A tester of changes to a running cluster.

**Cause.** The command named the longest log that it reached, and each scheduler went on with the longest that *it* reached. All were forced at once, so one's refusal stopped nobody.

**Fix.** The request names the log. All schedulers are first asked whether they would go on with exactly that, and each checks again when it is forced. It then votes for no shorter log. One that fails in between gives another exit code than a refusal.
A scheduler of release 0.8 ignores the name, so the command also checks that each reaches a holder of that log. There, a link that breaks between the question and the force still goes unnoticed.

**Cost.** One more round of calls. A scheduler that only the command reaches must be stopped first.

**Tests.** `TestAnOverruleKeepsTheLedgerThatItNames` and `TestARefusedOverruleStartsNothingAndAnotherKeepsTheLedger`.
