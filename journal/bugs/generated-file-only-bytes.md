# Only the bytes and the mode of a generated file counted

**How it showed.** In each case the build succeeded, and incremental ninja was right.

1. An edge made its file again with the same bytes, but with another owner, capability, hard link or chosen time. The archive after it stayed stale.
2. A later edge ran `setcap` on a program. Once that was made again, the capability was missing. When `setcap` was dropped, it stayed.
3. A rerun that ninja would skip ran `chown` on a source, and undid the user's own.

**Found by.** A tester of the clients.

**Cause.** A look at a generated file had only its bytes and mode, since its time differs in every build. The tracer did not count `chown` and `setxattr` as writes.

**Fix.** A script that reads or examines a generated file also records its owner, attributes, device number and count of links, and the time of a directory or link if that was chosen (`looksBeyondBytes`).
Those calls are writes now, also by descriptor. An edge that only marks another's file so records how it left it, and the file is made anew before that edge runs again, or when it is gone. A step's equal file replaces a marked one.

**Rejected.** Having each edge hold its own outputs to their attributes. The user's `sudo setcap build/app` would be undone by the next build.

**Tests.** In `rules`: `generated_file_changes_beyond_its_bytes`, `later_edge_links_a_generated_file`, `edge_gives_a_file_attributes` and `rerun_spares_a_sources_attributes`.

**Cost.** `.quarry/state` is at version 5, and each edge on the user's machine runs once more. One `llistxattr` for each generated file that a script has looked at. `fchown`, `fsetxattr` and `fremovexattr` wait for the tracer, in steps too. Not measured.
A look is forgiven if a later edge has written that file, since its state at the time of the look is then gone.

A file that a custom target marks is [made again in every build](marked-file-is-made-again.md).
