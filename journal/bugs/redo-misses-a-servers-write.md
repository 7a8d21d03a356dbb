# `--redo` keeps no copy of a file that a server overwrites

**Found by** an audit of the manual's limits. It is open.

**How it shows.** A script that cannot be tried has a running server write a file, where the user has one of that name. After `--redo` the user's text is nowhere.

**Cause, as read.** [The watch](../ninja-redo-keeps-files.md) sees only the command's own processes.

**A fix to try.** Before such an edge runs, copy what is edited or untracked.

**Test.** `redo_keeps_what_a_server_overwrites` is marked.
