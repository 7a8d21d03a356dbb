# A kill just after a swap made the next build fail needlessly

**How it showed.** Quarry swapped in a right file, and was killed before it saved the record. By the old record the new file looked edited, so the next build failed with `stale`. Nothing was lost.
Mostly a try gives the same bytes and ends the doubt. It does not for a file that a script appends to (seed 1117), an object with LTO (320243) or a precompiled header (330087).

| option | why not |
| --- | --- |
| Save the record before the swap | After a kill between the two, the old file looks edited. |
| Save both signatures | A log of intent, and a write of the whole state for each swap. |
| After any kill, swap also edited files, and keep them | It moves a real edit, which rule 5 forbids. |
| **Write the swap's time to ninja's log first** | Chosen. |

That log already vouches for the files of a run that left no record, as ninja's own do. So a killed swap is now the same case as a turn of ninja's: one more line is appended, and nothing is recovered.
Each file of a swap gets the logged time, so an edit after the kill is still an edit.

The price: if the kill falls between that line and the exchange, a changed source counts as a slight doubt, as after ninja's run. The edge is still tried and swapped. If by then it cannot be tried, it is unverified and not stale.

## A second writer

In seed 320151, two scripts write one undeclared file, and the kill came while the second ran. Rule 7 already covered a later script that had run and left no record. One that had only begun was missed, since its time in the log is 0. 
To count every such script was too wide, as `rules/killed_while_an_edge_adds_to_a_shared_file` showed: one that appends leaves a wrong file, and must still be refused. So before a refusal that script is tried, and counts only if it writes the file afresh.

**Tests.** `rules/killed_between_a_swap_and_its_record`, `rules/killed_after_the_swap_of_a_varying_output` and `rules/killed_after_a_second_writer`. The last two stood for a kill by putting back the old log too. No kill of Quarry leaves that, since the log is written first, so they now keep or add that line.
A kill of real ninja does, and leaves no sign in the log. So a later script that is due, and whose record has that file, is tried in the same way: see `rules/ninja_killed_after_a_second_writer`.
`TestAKillAtAnyPoint` kills for real, and its script now appends. It also passed once with an object with LTO, which took too long to keep.
