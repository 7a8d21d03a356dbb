# Open: a swapped depfile leaves its edge due

**How it shows.** In seed 320546 of the differential test, a new header hides another, and the object comes out equal. Quarry swaps only the depfile, which now names a header that is newer than the object. The next build, Quarry's or ninja's, finds the edge due, and with it those after it. All files are right throughout.

**Cures, not taken.** To date the object anew makes the later edges due at once, which ninja would skip. To count it as differing makes rule 5 refuse wherever a script follows, although no byte is stale. One more build is the smaller harm.

**Test.** `rules/swapped_depfile_names_a_newer_header` is marked.
