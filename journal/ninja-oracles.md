# How the tests know that `quarry ninja` did no harm

**Problem.** The tests compared Quarry's files with a clean build's. That says nothing of the two other promises: that a command runs on the user's disk only when ninja would run it, and that nothing is lost which ninja would keep. Each lost edit had a case of its own, written after somebody had lost it.

**Choice.** Before each of Quarry's builds, real ninja builds a copy of the checkout, at the same path. What it ran and what it left untouched are the oracle, for every case and every seed.

| question | options | why |
| --- | --- | --- |
| What really ran? | Quarry's own `--explain`; a line that each command adds to a file; a line to an inherited descriptor | The descriptor, for scripts. A file would be one more input and output of the edge, and change its verdict. A view closes the descriptor, and a builder never has it. A compile cannot be given one without ceasing to be understood, so for those `--explain` is believed, and the files are checked. |
| When to kill? | After so many lines of output; after a random time; before the nth change to the disk | The nth change, counted under `ptrace` over the client's threads. Lines never fall between the two renames of a swap, and a time does not repeat. `TestAKillAtAnyPoint` takes each n in turn, for a build with a swap, a compile after it and a due script. |
| When may Quarry refuse? | Whenever it names an edge; or only where ninja would be wrong | The second. Otherwise a program that always refuses would pass. Its advice must then lead to the clean files. |
| A gate in a command | One for all runs; or one for tries and one for real runs | Two. A due script now runs twice, and a case has to say which run it holds up. |

Both new demands failed on the old design within its first two seeds.

## What they found in the new design

- A swap made a later understood edge due, and that overwrote an edit. The converted cases showed it.
- A swap of a side file made every output of its edge new, and so a script ran that ninja would have skipped.
- A due script that wrote over its old output kept the old mode after a change of umask, and the difference from its try passed for chance.
- A kill left two half-started [views](ninja-view.md) holding the build directory's lock.

**Wrong guess.** That every file which ninja would keep must be kept. After a swap, the objects and programs that follow are due, for ninja too, and are built over like any other. The oracle lets those go, if nobody has edited them.

## The old cases

A case whose mechanism is gone was kept wherever its story could still be told: a killed rerun became a killed try, and a file that was hidden became a file that is named. Those that were deleted test a state between a rerun and its undo, or a kill in it.

What real ninja left among the sources is now a source, and the cases say so. A difference from a clean build that nothing names is not pinned as right: it is [a known bug](bugs/ninja-small-differences.md).

## An excuse covers one edge

At first one rightly listed edge excused every undeclared file of a build, and the outputs of all other listed edges. Now each listed edge needs a reason of its own, which covers only its files and those of the edges that need it.
Seeds 1001 to 1300 found no difference that the wider excuse had hidden. One of them fails for [another reason](bugs/killed-after-a-swap.md).
