# A swapped depfile left its edge due

**How it showed.** In seed 320546 of the differential test, a new header hides another, and the object comes out equal. Quarry swapped only the depfile, which named a header that was newer than the object. The next build, Quarry's or ninja's, found the edge due, and with it those after it.

**Wrong guess.** That one more build was the smaller harm. That build could run a script which ninja would have skipped, and rule 5 is there to prevent just this.

**Cure.** Such outputs get the swap's time, and rule 5 asks about the edges after them. Where a script follows, the build fails with `stale`, as for any other swap. An edge with `deps` or `restat` is not concerned.

**Test.** `rules/swapped_depfile_names_a_newer_header`.
