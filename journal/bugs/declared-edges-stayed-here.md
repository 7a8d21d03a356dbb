# Declared edges no longer reached the cluster

**How it showed.** After [private files were kept back](private-uploads.md), three declared edges that ran a Python script each used up ten tries and then ran on the user's machine, in every build. Two builds started 55 steps, where there had been 17. The outputs were right.

**Causes and fixes.**

- A step's tree had no `.git`, not even the name. So a listing of the top of a repository never matched, and Python lists its script's directory. The name is now there, with nothing in it.
- An interpreter needs more files than an edge has tries, and only its run on the user's machine tells them all. Of that run just the project's files were sent. Now so are those in the system's `bin`, `sbin`, `lib*` and `share` that every user may read.
  At first that also matched `/share` and `/library`, which are no part of a system and may hold private files.

With both, the same builds start 17 steps again.

**Tests.** The ninja scripts `declared_edge_lists_a_repository` and `declared_edges_learn_the_system`, and `TestOnlyTheSystemsDirectoriesCountAsInstalled`.

**Cost.** An interpreter elsewhere, as in the home or in `/opt`, is still learnt one try at a time.
