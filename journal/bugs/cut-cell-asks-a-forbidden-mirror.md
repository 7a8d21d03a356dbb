# A cell that was cut from the leader began downloads after `cluster fetch-from` had forbidden them

**How it showed.** A follower that hosted a cell was cut from the leader. `fetch-from` with no prefix exited with 0, and the mirror then got requests for fetches that had not begun.

**Found by.** A tester of the operator's tools.

**Cause.** The command ended at the commit, but a cell puts the list of its own copy of the ledger into each lease.

**Fix.** The leader then asks every cell for its builders. A cell answers only once it has read the ledger as far as the leader, or else its successor does. That alone is not enough: a cell that has been replaced goes on until it hears so, and keeps any builder that is cut off with it. So while a builder is missing, the command also waits until 30 s after the last epoch began, by when such a cell has given up.

That bound counts on the cell finding its stream dead within 15 s. On a link with round trips of seconds it is more patient, and it does not count time for which it is paused.

**Test.** `TestNoCellAsksAMirrorOnceItIsForbidden`, and `TestOnlyADividedFarmHasCellsThatStray` for the bound.

**Cost.** One round trip to the cells. Beside a cut, the 2 s until the cell is replaced. Up to 30 s if a builder is down and a cell of a divided farm has just begun an epoch.
