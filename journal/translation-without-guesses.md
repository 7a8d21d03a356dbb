# A translation that does not guess

**The problem.** A translated edge is a step of its own, and must find what it would on ninja's shared disk. A step's output must also be the same in each run.
Times, names in `/tmp` and holes are not, so the translation guessed which of them mattered. It searched outputs for dates, the sources for names and for `__TIMESTAMP__`, and commands for archivers. Outside a step it parsed shell scripts.
Each guess had been added for one report, and [five gaps](bugs/translation-gaps.md) were still open. Three of the searches read every source, which would keep a translation from being a hit after an edit.

A second reading [brought back the clock's times](translation-clock-times.md), the sorting of pickles and a low `ulimit -u`. What follows on those is the first attempt.

**The choice.** One rule for each kind of fact, a named failure where the rule is seen not to serve, and `--together` as the remedy for all.

| deleted | in its place |
| --- | --- |
| `--recipe` outside a step, with its reader of shell | A generator step, whose inputs are all that a build can find. |
| The search for noted times, and the list of packers | Ticks from the latest known date, for every edge. |
| The searches for names in `/tmp`, and the patterns of scratch files | All of `/tmp` goes on, but for what edges add to `~/.cache`. |
| The search for `__TIMESTAMP__`, and its threshold of 100 dates | If any file has a chosen date, a compile asks its preprocessor. |
| Making a hole of each block of zeros | A file with a large hole fails the next edge that could ask about it. |
| Sorting Meson's pickles | `PYTHONHASHSEED=0` in the generator. Without it, a project may fail as `nondeterministic`. |
| Taking a low `ulimit -u` for the generator's | Nothing. No step may depend on that limit. |

The translation's code, without tests, went from 2,783 to 2,353 lines. That includes `--together`, and a planner of its own in place of the local build's. I measured no time.

## Times

| option | repeats | a noted time holds | beside a date |
| --- | --- | --- | --- |
| The real times, in the notes | never | yes | right |
| The last seconds before each step, as before | not if an edge packs built files | no: a nested ninja builds twice | right |
| Ticks from 2000 | yes | if an earlier edge wrote the file | wrong: older than any unpacked file |
| **Ticks from the latest date that the build knows** | yes | the same, until a later date appears | right, unless only a command has it |

The known dates are the past ones that the generator and the edge's ancestors gave to files, `$SOURCE_DATE_EPOCH`, and that of `/usr/bin`.
I had left out the last, and a nested ninja then compiled twice, since its object was older than the system's headers.

Ticks lose two cases that the search got right. An edge may note the real time of a file that it has just written, and a later edge finds a tick there. If that file is then changed, it still looks older than the note, so `tar u` in a script, or a `restat` edge of a nested ninja, passes over the change.
And a script may compare a built file with a date that it spells out. I considered giving the present time to all files once one is rewritten. An `ExternalProject` with a patch would then build twice, and later archives would stop repeating.
I also considered failing an edge that rewrites a file after a ninja log was left. That fails a project which only signs its program after an `ExternalProject`.

## `/tmp`

A pattern for scratch files drops `tmp_results` too, since Python's are `tmp` and eight such characters. So there is none. The price is that an edge which forgets a temporary file does not repeat, and later compiles depend on that file.
Two unordered edges whose tool keeps state in the home now fail by name. Both have the remedy of `~/.cache`, whose meaning is that its loss changes nothing.

## Edges that run together

The group's step gets a manifest of its own edges alone. Forging a `.ninja_log` for the real manifest would depend on ninja's version, and an edge that is always due would run again.
Edges between two members must join, or the steps would form a cycle. A dyndep file may name any output, so all edges that are neither members nor ancestors are in that manifest as commands that fail.
It runs with `-j1`, so that two writers of one file have one order. A flag names the groups, since the generator's command is already where a project says how it is translated.

## What stays, and why

- The flags `tar u`, `--clamp-mtime` and their kin in a command, a large hole, and the digest of the generator's system each lead only to a named failure.
- The list of logs that are removed, and the endings of precompiled headers: an omission ends in `nondeterministic`, or in Clang's own error.
- A compile is trusted to leave only bytes if its command is understood and its program has a real compiler's text. Any doubt gives the edge the full treatment. Response files other than the manifest's are no longer read, and are such a doubt.
- Compiles wait for generated headers. That only picks one of ninja's possible orders.
- Equal headers with `#pragma once` get different times, since that is how GCC tells them apart. A written header is compared with the files of its name, and with those of its size that the step has asked about.

## What cannot be told

**Times.** `stat` returns a file's kind, size, blocks and times in one call, and nearly every program calls it on what it opens. So `cp -u a b` and `cmp -s a b || cp a b` ask the kernel for the same facts, and no observer can tell which used the time. Refusing both would refuse every nested `make`.
Nor can the order of one edge's files be handed on. Two files that are written in a row share a tick of the kernel's clock in some runs, and a parallel edge has no order at all. An output that held it would not repeat: `--check` failed in 3 of 5 runs when that was tried.
A noted time can have any encoding, so finding one is as hard as knowing what a program computes. An edge that notes the clock's time does not repeat, and `--check` names it.

**Holes.** The count of blocks comes with the same `stat`. Linkers leave small holes, and which ones stay depends on the file system, so they can neither be refused nor noted.

**`~/.cache`.** Whether a file there is a mere cache depends on what its reader would compute without it.

**Order.** An edge that uses the file of an edge that it does not depend on gets what one of ninja's own orders would give it.

## What is left for speed

A plain compile still starts under `quarry`. That now acts only if the parts hold `tmp`, `removals`, `twins` or `dates`, so a test in the shell could skip it; limits and the depfile are shell already.
The translation opens no source, except one with the size or the name of a written `#pragma once` header. It does `stat` every source, to find the modes and dates that the generator chose. Edges find theirs by the change times of directories, and it could too.

**Tests.** `TestTranslationRunsEdgesTogether` and the other tests of `test/e2e/translation_test.go`, and `TestRecipeSeeds`.
That passed the new seeds 700001 to 701000, with three builds each, of which one follows edits that add, remove and resize files.

libgit2 under CMake (over 750 edges), and pkgconf and FriBidi under Meson, gave ninja's files but for the logs and private records. The two under Meson passed `--check`.
After one line was added to a source of libgit2, ten steps ran: the generator, the compile, four links, a symbolic link, two runs of a script that had not changed, and `|tree`.
