# Open: a kill just after a swap can make the next build fail needlessly

**How it shows.** In seed 1117 of the differential test, a script appends to an undeclared file. Quarry swaps in the right file, and is killed before it saves the record. The next build fails with `stale`, and names the edge and the file, although all files are right. Nothing is lost.

In seeds 320151 and 320243, a build also fails needlessly after a kill: for a file that two scripts write, and for an object with LTO, whose bytes no second try gives. Neither can be told from an edit.

**Cause.** By the old record the new file looks edited. So the try does not go without it, and would append to it again.

**Cure, not tried.** Save the new signatures beside the old ones before each swap. That is a log of intent, which the [rules](../ninja-rules.md) have done without. Until then, remove the file and build with `--redo`. With `--redo` alone the edge appends again, and is listed as unverified.

**Tests.** `rules/killed_between_a_swap_and_its_record`, `rules/killed_after_a_second_writer` and `rules/killed_after_the_swap_of_a_varying_output` are marked.
