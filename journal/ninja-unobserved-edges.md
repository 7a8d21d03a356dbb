# Edges that cannot be observed destroyed files

**How it showed.** `test -e stamp || rm -rf ext`, in a command that also runs a setuid program, removed the user's work in `ext`. Where the kernel refuses to observe, `cp default.cfg user.cfg` ran although ninja would
have skipped it, and overwrote an edit. An action that made a file and then came to a setuid program failed, and the next build made its change again.

**Cause.** The edge's old files were cleared as for an observed run, with nobody to stop the harm. Understood commands were never required to be observed. And only a run that was not final could be undone.

**Fix.** A command that could do harm does not start unless it is observed (`needsWatching`). If it cannot be, it runs only when ninja would, on the disk as ninja would leave it. The call that starts a setuid program now fails, instead of racing with a signal.

**Tests.** `rules/program_that_gains_rights` and `rules/unobservable_machine`, in `test/ninja/testdata`.

**Cost.** Where the kernel refuses, each script costs one more start of the launcher. Not measured.

**Open.** Such an edge finds its old outputs, so one that adds to them differs from a clean build unnoticed, as it does under ninja (`rules/unobserved_edge_adds_to_its_output`).
Emptying them instead would make `test -e out || generate` leave an empty file.
A command that alters a source before it first comes to a setuid program fails and says so, and the next build alters the source again.
