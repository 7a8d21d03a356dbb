# Edges that cannot be observed destroyed files

**How it showed.** `test -e stamp || rm -rf ext`, in a command that also runs a setuid program, removed the user's work in `ext`. Where the kernel refuses to observe, `cp default.cfg user.cfg` ran although ninja would
have skipped it, and overwrote an edit. An action that made a file and then came to a setuid program failed, and the next build made its change again.

**Cause.** The edge's old files were cleared as for an observed run, with nobody to stop the harm. Understood commands were never required to be observed. And only a run that was not final could be undone.

**Fix.** A command that could do harm does not start unless it is observed (`needsWatching`). If it cannot be, it runs only when ninja would, on the disk as ninja would leave it. The call that starts a setuid program now fails, instead of racing with a signal.

**Tests.** `rules/program_that_gains_rights` and `rules/unobservable_machine`, in `test/ninja/testdata`.

**Cost.** Where the kernel refuses, each script costs one more start of the launcher. Not measured.

## One that added to its output went unnoticed

**Found by.** A review of the fix above.

**Fix.** Such an edge finds its old outputs. If one has grown, still begins with its old bytes and was never emptied, the build fails and names it (`growth.go`).
A private mapping of its first page tells the last, since Linux drops that when the file is truncated. The bytes alone would also blame `cat in > out` once `in` has grown.

**Test.** `rules/unobserved_edge_adds_to_its_output`. **Cost.** One more read of an output that has grown. Not measured.

**Open.** An edge that keeps its old output, or reads it and writes it anew, still differs from a clean build unnoticed, as it does under ninja (`rules/unobserved_edge_keeps_its_output`).
Unobserved, the first looks like `cmp -s in out || cp in out`. Removing the output arms `test -e out || rm -rf ext`, and emptying it makes `test -e out || generate` leave an empty file.
A command that alters a source before it first comes to a setuid program fails and says so, and the next build alters the source again.

**Outcome.** Such an edge is now tried in a view. If that cannot be done, it is listed as unverified. See [the new rules](../ninja-rules.md).
