# A quarantine for rot missed results that waited for a leader

**How it showed.** A builder held a success while it was cut off, and then found rot. The rule covered no entry, and later builds took the wrong bytes.

**Found by.** A tester of faults.

**Cause.** A rule covers only what the ledger had before it. A stream's first message told of the rot, and the reports followed.

**Fix.** News of rot waits until the stream has carried every success from before it. A lease of that time that would succeed later, as after stale receipts, is handed back.
The same tester then restarted the builder before it reached a leader, and the rule was lost. So its findings are also kept in `quarry-rot-1.json` in its directory, and each stream tells of them all.
A review found that at first only the latest was kept, which hid an earlier one that no leader had heard of. The 33rd finding replaces the others, and covers all that they did.

The same review feared that the file, which is never removed, would have a new or restored ledger quarantine too much. A ledger never drops a rule's key, and a rule covers only the entries before it. So a new ledger has nothing to cover, and one from an older backup needs the rule again.

**Tests.** `TestNoSuccessFromBeforeRotFollowsTheNewsOfIt`, `TestLaterRotHidesNoEarlierOne` and `TestARestartedBuilderTellsOfTheRotThatItFound` fail without the fix.

**Cost.** One more message before the rule, and one proposal for each finding on each new stream.

**Wrong guess.** That the builder could turn the successes that it holds into faults. A leader that is recording one would ignore the fault, and might wait for ever for fresh receipts.

**Limit.** A builder that loses its disk too before it reaches a leader forgets the rot, as if it had [never found it](unverified-files.md).
