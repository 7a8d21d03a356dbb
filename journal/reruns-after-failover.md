# A failover loses which steps a check has rerun (open)

**How it shows.** A check reruns a step, which agrees. The leader changes, and the check fails or is cancelled before it has rerun that step again. `steps` and the dashboard then say `cached`, not `ran`.
The check's verdict is right, since the ledger keeps [each difference](check-differences.md).

**Cause.** A rerun that agrees leaves nothing in the ledger. Only the leader's timings have it, and those are stored when the build ends.

**Why it is open.** The ledger would need a row for each step of each check, and a rule to forget those.

**Test.** `TestACheckShowsWhatItReranBeforeAFailover`.
