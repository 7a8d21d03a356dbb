# One restart of a majority in about 500 voids unused tokens

Open. Found by a tester of [the fix that voids tokens after an overrule](used-token-after-a-lost-ledger.md).

**How it shows.** `join` says that a token is from before an overrule, though there was none. Another token works.

**Cause.** An overrule goes on to the next multiple of 1,024 epochs. A restart of most schedulers while another is down begins one or two, and so gets there in the end.

**What failed.** Eras of 65,536 epochs passed the tests of the ledger. But a restored ledger begins at that very epoch, so the first overrule would have made every ledger look restored. That was undone.
Having fences pass over the first epoch of an era does not help either, since a later term no longer shows how its era began.

**Test.** `TestNoNumberOfFencesPassesForAnOverrule` is expected to fail.
