# Edges ran again after the action that depends on them, or not at all

**How it showed.** In three ways, each with exit code 0:

- A `release` target removed the fragments that an earlier edge had gathered. That edge ran again in the same build, and left an empty file.
- A step after the link raised a number in a header. Three builds gave programs with 1, 3 and 3.
- Every second call of a target that strips the program left it unstripped.

**Found by.** A tester of the clients.

**Cause.** The check of an edge takes back what later edges did to its files. It could not do so for a file that was new, removed or opened, so the next pass ran the edge again.
It did so also for a source that an earlier build had changed for good. And an action's second record led back only to the file as its first run had left it.

**Fix.** What an action, or an edge that alters a source, does to the sources is no reason to run the edges before it in that build, and is one in the next. An action's record leads back to the file as its maker left it.

**Tests.** `rules/later_edge_changes_a_source` and `rules/action_changes_an_output`.

**Cost.** An edge that read a source which a later edge then changed runs once more in the next build; unmeasured.
