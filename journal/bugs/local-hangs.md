# `--local` hung once its data were deleted

**How it showed.** A user deleted `~/.cache/quarry/local/data`. The next `--local` build waited for ever, and said nothing.

**Cause.** A scheduler on an empty disk waits for an operator, and that cluster has none.

**Fix.** The start asks why there is no leader. If the scheduler holds back for 20 s although every node answers, the command fails, and says which directory to delete. `quarry up` logs the reason.
Overruling the wait unasked would spare the user that step, but the directory may hold builds that were submitted through `quarry up`.

**Test.** `TestALocalBuildSaysThatItsDataAreGone`.

**Cost.** None.
