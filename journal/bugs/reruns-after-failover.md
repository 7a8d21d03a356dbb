# A failover lost which steps a check had rerun

**How it showed.** A check reran a step, which agreed. The leader changed, and the check failed or was cancelled before it had rerun that step again. `steps` and the dashboard then said `cached`, not `ran`.
The check's verdict was right, since the ledger keeps [each difference](check-differences.md).

**Found by.** The work on [checks that join a rerun late](late-joiner.md).

**Cause.** A rerun that agreed left nothing in the ledger. Only the leader's timings had it, and those are stored when the build ends.

**Fix.** The result of a rerun already names the builds that wait for it. If it agrees, the ledger keeps a row for each check among them, and the answers about an ended check read those beside the timings.
The rows go when the check succeeds, since it has then rerun every step, or when it is forgotten. Backups hold them.

**Tests.** `TestACheckShowsWhatItReranBeforeAFailover` and `TestAFailedCheckKeepsItsAgreedRerunsUntilItIsForgotten`.

**Cost.** A new kind of row in version 5 of the store: about 90 bytes and the step's name, for each rerun of a check that runs or has failed. No more traffic. The time is not measured.
A check that joins a rerun whose result is already on its way into the ledger gets no row for it. That run had ended before the check waited.
