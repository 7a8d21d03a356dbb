# A change of key set every ledger aside

**How it showed.** One scheduler was started once with a mistyped new file, and then all three with the right ones. All three moved their ledgers to `fork-*`, and the permit founded an empty one. A scheduler that had missed a change of key, held a backup or had a damaged `provenance` did the same.

**Found by.** A tester of changes to a running cluster.

**Cause.** A disk from another key gave up its ledger to any one peer that came from a different key. During a change of key every disk is from another key, so the majority took itself for the stray. The emptied disks then looked new.

**Fix.**
- `Store.GiveUp` itself keeps a ledger that has builds or pins. The scheduler stays out, and the others pass its reason on to `status`.
- A key that never made a directory its own does not count as the one that it comes from.
- Disks in doubt also know each other by their ledger's identity.
- No permit founds an empty ledger in a directory that has set one aside, or covers a disk that had yet to catch up under the last key.

**A wrong guess.** That equal identities always show one ledger. Two copies may have gone on under different keys, in the same terms, and `TestDiskOfAnotherClusterIsGivenUpOrRefused` showed them mixed. So identities count only among disks in doubt.

**Cost.** A stray directory with builds, or a backup restored beside the ledger, used to be set aside unasked. An operator must now empty it, and three tests of that now do so. The same holds for a scheduler that comes from another key than its peers, and starts after they have a leader.
`provenance` has a new optional field, which release 0.8 passes over.

**Tests.** `TestNoSlipInAChangeOfKeyLosesAResult` runs 60 seeds, and passed 1,000 with `-slip-seeds`. Also `TestANewKeyNeedsNoOverruleAfterAWrongFileOrBesideAnEmptyDisk` and `TestNoPermitFoundsOverLedgersThatWereSetAsideAndTheyCanBeTakenBack`.

`TestNoSlipInAChangeOfKeyLosesABuildOrAPin` adds builds and pins, one or five schedulers, changed members, damaged stores and overrules that come too soon. It passes with `-slip-seeds 1000`.
If any ledger may be given up, 5 of its first 210 seeds fail. It always spares one disk that has all that was confirmed.
