# `quarry run` gave a Go program the system's library

Found by a tester of the clients.

**How it showed.** A program with cgo has the run path `${SRCDIR}/lib`. Under `quarry run` it loaded the system's library of that name, or found none.

**Cause.** The copy of a Go program had no directory of sources, so `/build/project/lib` became `/lib`.

**Fix.** It gets the directory that stands for `/build/project`, which with a workspace lies above the recipe. A run path into a fetched module has nothing to stand for it here, so that is refused by name.

**Cost.** A program with such a run path is refused even if it needs no library there.

**Test.** `TestRunGivesAGoProgramTheProjectsLibrary`.
