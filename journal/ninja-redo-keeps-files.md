# `--redo` watches what it runs

**Problem.** A script was edited so that it also wrote `notes.txt`, where the user had a file of that name. Ninja would not have run it. Quarry failed as `stale` and advised `--redo`, which overwrote the file and kept no copy. It kept only the files that the edge's last record named.

| option | result |
| --- | --- |
| Also keep the files that the edge's try wrote | It mends that case in seven lines. But a try ends at its first obstacle, such as the network, and it lacks the old files, so a run on the disk can take another branch. The edges after the stale one run only because of `--redo` too. Each of the three still lost a file. |
| Watch every command of a build that has `--redo` | A program that gains rights cannot be watched. A job that always passes `--redo` would then never succeed. |
| Watch from the first command that ninja would not have run | Chosen. The generator was already watched in this way. |

A watch may disturb a script. That gives no wrong answer: the run is compared with the edge's try afterwards, and an edge that has no whole try is listed as `unverified`. If the watch is impossible, the edge is only made due and the build fails, so that the user can save their files first.

At first the watch ended with its command. A tester lost a file when `--redo` failed halfway, and the next build ran the remaining edges. Each script that is owed a watch now has a mark in the build directory, until it has run. That also covers the scripts after a stale edge of the cluster's, which had gone unwatched. `unobserved_edge_follows_a_remade_input` had relied on that to run a program that gains rights. It now asks for the refusal, and then for the same file from the next build.

Actions are not watched, since ninja runs them in every build. No watch sees what a server writes for a command.

**Tests.** `redo_keeps_files_that_an_edge_now_writes`, `redo_outlasts_its_command` and `redo_keeps_what_no_try_has_seen`.
