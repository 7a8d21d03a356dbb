# What 2,000 more seeds and eight real projects found

Of the seeds 300001 to 302000, 21 failed. After the fixes for those, 3 of 310001 to 312000 did.

| what went wrong | the wrong guess | now |
| --- | --- | --- |
| **Lost bytes.** A user added to an archive, or wrote into a stamp. The edge became due, and the cluster's file took its place. Seeds 300437 and 301132. | That ninja's run replaces an output. `ar r` adds to it, and `touch` leaves its bytes. | Such a file is kept in `.quarry/replaced`, unless the edge's record has it. Ninja's log was not enough: it vouched for an edit just after a run. |
| **Lost bytes.** An edited object became due in mid-build, by an undeclared header. Seed 311348. | That ninja would overwrite it too. It does so one build later. | An edited output that the cluster's replaces is kept. |
| **A stale file, unlisted.** `cp -n` found its old output after a killed build. Seed 301139. | That an edge whose time in the log is 0 has never run. Quarry writes that 0 just before a run. And that an output which a command leaves alone is what it made. | Any line in the log counts. With none, the edge is unverified. |
| A needless failure. Two scripts write one undeclared file, and the second ran with no record. The first then seemed to make another file. Seeds 300335, 300829 and others. | That a file which no record has was edited. | Rule 7. |
| Each project with `CONFIGURE_DEPENDS` had an unverified manifest, as yaml-cpp did. | That CMake needs only its cache to configure again. It first runs `VerifyGlobs.cmake`, which the try had hidden. | That file is a setting. |

These faults were the test's own:

- Its tracer waited for any child of its thread, and so reaped a `cp` that another goroutine had started there (seed 300759).
- It excused an unverified edge only if the very file that prevented the try was wrong. But such an edge has all its files unchecked, and rule 7 asks only that it be listed (300601, 300842). Likewise for an object with a random seed, after a new umask (310121).
- It allowed no refusal where ninja is right. Rule 6 demands one if the source of an edge that cannot be tried changes, also if it changes back (300945). That is now allowed, only for an edge that the build before has listed.
- It expected ninja to do after Quarry what it does after a clean build. A command that leaves an old, equal output alone stays due after ninja too (310822).

A third run, from 320001, still failed about one seed in 200. Of those that I read, none was a loss or a wrong file:

- Two are [needless failures after a kill](killed-after-a-swap.md).
- In 320546, [a swapped depfile](swapped-depfile.md) leaves its edge due.
- 320081 is like 310822, beside an edge with `restat`. The test asked `ninja -n`, which lists all that follows such an edge, and also the compiles that an undeclared header has made due. It now allows only what ninja really runs in its third build in a row.

## A second reading

Two of the test's new excuses were wider than their reasons. A file "as it was before an edge changed it" must now differ or have been written unseen. One that "differs from run to run" must be one that the project makes so.

Variants of the cases above, built by hand, showed that the fixes were too narrow:

| what went wrong | now |
| --- | --- |
| **Lost bytes.** The edited object that becomes due in mid-build was kept only if Quarry had built it last, and only if the cluster replaced it. | Ninja's log tells of the edit too, and the same copy is made before a run on the user's disk. |
| **Lost bytes.** A file stood in the place of a link, with no line in the log. Ninja's `ln -s` fails there, and the step's did not. | Without `-f`, `ln` spares old bytes as `touch` does. |
| **A stale file, unlisted.** The output that `cp -n` left alone was a symbolic link. | It is listed as a file is. |

## A clean run

With those three mended, and a fourth kill beside a precompiled header, 3 of the 1,400 seeds from 440001 failed. The test got no new excuse.

| what went wrong | now |
| --- | --- |
| A user overwrote a precompiled header that ninja had made. With no record, that passed for a difference between two runs. The edge was only unverified, and the compile after it failed. Seeds 440815 and 441349. | Ninja's log shows the edit, so rule 6 refuses, and `--redo` mends it. |
| A first build was killed after a script had appended to an undeclared file. The next one listed the edge, but named its stamp and not that file. Seed 440779. | An undeclared file is named first. |

Then all of 442001 to 444000 passed, at the first try. A seed takes 6 s of processor time, so a run takes 20 minutes with eight at once.
Of 440001 to 442000, one then failed, 441758. A user overwrote a stamp, and its due script only touched that. The edge could not be tried, so it was listed as unverified, for another file. An edit that a run leaves in place is now a grave doubt, and rule 6 refuses; the case is `rules/edited_stamp_of_an_edge_that_cannot_be_tried`.
Where a kill falls depends on the timing, so a seed that has passed once may not have met its worst point.

**Tests.** `rules/varying_output_edited_after_ninja`, `rules/killed_first_build_names_the_undeclared_file`, `rules/due_edge_would_keep_an_edit`, `rules/copy_that_spares_an_unknown_output`, `rules/killed_before_a_copy_that_spares_its_output`, `cmake/glob_and_stamp`, `rules/two_unrecorded_writers`, `rules/edited_object_*`, `rules/link_would_spare_an_edit` and `rules/copy_that_spares_an_unknown_link`.
