# A generator that is a hit after an edit

**The problem.** After a one-line edit, CMake and the translation ran again: 9.0 of 22 s on libgit2 with abseil, and 6.5 of 18.7 s at 20,002 edges.
Neither reads a source. But a generator could not be a workspace step, since its sealed recipe holds the digest of every file that it names, looked at or not. And the weakest observation held a file's digest.

## Sealing as a second step

The generator's entry holds the text. Something else must seal that against the present inputs.

| option | why not |
| --- | --- |
| The scheduler seals. | It would parse up to 1 GiB of a user's text, and again after each change of leader. |
| One node of the graph has two identities. | Retention, recovery of lost bytes, `--check`, quarantine and queries all take one entry for each step. |
| The sealer takes the generator's name, and the generator gets a hidden one. | `log`, `why` and `replay` find steps by name. |
| **Sealing a file adds a step `NAME^` after each workspace generator.** | |

The sealer is an ordinary step to all but the builder, which starts no process for it. The evaluator changes in one place: a reference to a workspace step's recipe passes on to the sealer.
Rewriting the references while sealing would not work, since parsed sections are shared between files.

A workspace step's `out` does not show what it removed, and a recipe that names a directory must not find that again. The record of observations lists removals, but a rerun need not repeat a record, so a lost one could not be made again.
So they are an output, `^removed`, which is compared and rebuilt like any other. An entry has it only if there are any.

The path of a recipe may be an input that the process never opened, or lead through a link. The builder adds each name on that way to the record.
A text that only lacks a file keeps its entry: adding the file mends the build without a run. [Any other fault fails the generator](bugs/broken-recipe-kept.md).
If a recipe names a report or a discarded file, `^removed` [carries that too](bugs/sealed-with-old-files.md).

## Two weaker sights

`access`, `readlink` and `utimensat` give `Exists`, and the `stat` calls give `Sized`. Any other use of the path, or any doubt, gives the digest as before. The zero value in the tracer is the safe one.
A record without them keeps its old bytes. The random test of the resolver now draws such calls, and files of other sizes.

## The translation's own looks

That was not enough. The translation walks the whole tree to learn which modes and times the generator chose, and so does the wrapper of a custom edge. So both depended on every name, and the first on every size.

| option | |
| --- | --- |
| Show the step its overlay's upper directory. | One more mount for each step, and a new thing for every program to find. |
| Walk only directories that changed. | Finding them lists their parents, and the project's root changes when the build directory is made. |
| **The walk is not observed.** | Chosen. The filter lets `openat2` and `getdents64` by if the unused half of a register holds a mark. |

It is sound since the walk notes only what a command changed, and the tracer saw the command change that.

One search did depend on untouched files: that for the twin of a written `#pragma once` header, which asked for the size of all of them. Meson writes such a header in most projects.
It is deleted. Every built header of that kind now has a later time than the sources, as under ninja. That had been rejected because setting a time made a compile depend on the header's bytes, and it no longer does.
The price is a copy of each such header in each compile, and that a new one runs the compiles again.
