# Leaving out what git ignores

**The problem.** A local directory was everything on the disk. An ignored `.env` was uploaded for every user to read, and an ignored `target/` came with one time on all files, so Cargo skipped an edit. Only `quarry ninja` asked git.

**The choice.** Package `git` asks the user's own git, for `build`, `put` and `ninja`. A scan reads the index once for each checkout. A directory whose members are all tracked needs nothing more. Any other is put aside, and when the readers run out of work, one `git check-ignore --no-index` judges all those members at once.

## Options

| option | outcome |
| --- | --- |
| A library, such as go-git | Not tried. It would be a second reading of git's settings, includes, index formats and rules, and a difference is a leak. |
| `git ls-files --others --ignored --directory` before the scan | 40 to 50 ms on 46,000 files, as long as the scan, since git walks the tree again. A file that appears between the two walks would be uploaded. |
| `git check-ignore` with the index | Not timed. It searches the whole index for each path, and takes an untracked file named `*.c` for a pattern that matches tracked ones. |
| One `check-ignore` that answers while the readers work | Each reader has its own table of descriptors, so it could keep a copy of a pipe open for ever. Git therefore starts only while no reader works. |
| The index first, and then only untracked names | Chosen. `ls-files` takes 13 to 18 ms, and each round of `check-ignore` 1.5 to 4 ms. |

## What it costs

The time to seal a recipe that names a checkout of 46,000 files in 1,887 directories, with one ignored file. Each figure is the median of 21 runs of `quarry build --timings`, taken in turn with release 0.9, on 4 cores of a busy machine. Compare within a row only.

| checkout | 0.9 | without reading ahead | with it |
| --- | --- | --- | --- |
| digests remembered | 58 ms | 83 ms | 75 ms |
| no digest remembered | 121 ms | 142 ms | 137 ms |
| the first again, later | 79 ms | | 99 ms |
| and an ignored directory of as many files | 153 ms | | 113 ms |

The aim was no cost at all, and a clean checkout misses it by 16 to 20 ms. That is mostly git's own processor time, on cores that the scan fills. A checkout with a build directory is quicker than before.

I first guessed that starting git beside the loading of remembered digests would hide it, but a scan is under way within a few milliseconds. So the readers went ahead while git worked. They listed directories and hashed small files, and the real scan took over what git let through. That gained 5 to 8 ms.

### Reading the index here

The rest could go only by keeping git's listing between builds, which does nothing for a new checkout, or by parsing the index. I had rejected that as one more way to be wrong about a secret. But only the names are needed, their format is documented, and each entry states its name's length, so damage shows.
The client now reads versions 2 and 3 itself, in 50 lines. `git rev-parse` runs meanwhile, for 2 ms, and still decides where the index is and whether the repository may be read. Git lists any other index, such as a split or a sparse one. A test compares the two listings. Reading ahead was deleted.

Sealing 46,000 files whose digests are remembered, on 4 busy cores. Medians of 31 runs in turn, in ms:

| | sealing | the command's CPU |
| --- | --- | --- |
| 0.9, which asks git nothing | 64 | 221 |
| `git ls-files`, and reading ahead | 82 | 272 |
| the index is read here | 72 | 250 |
| and remembered digests load meanwhile, and names are matched in their order | 69 | 248 |

## Cases that git's rules leave open

- **Which named directories are ignored, and so taken whole?** Those that a rule names, and those in which a rule covers every name, as the `*` in a virtual environment's own `.gitignore`. One that holds a tracked file is not, as git has it. Nor is one that merely holds only a `.env`.
- **A directory with only ignored files** is left out, as `git status --ignored` lists it. Otherwise a `__pycache__` would make two clones differ.
- **No repository, or a damaged one?** Git says "not a git repository" of both, and then goes on to the next one above. Here a `.git` with three of `HEAD`, `objects`, `refs` and `index` is real, and git may not look above it. A linked worktree whose repository is out of reach, as in a container, is refused. A submodule that was copied out of its project is no checkout.
- **`--git-dir`** would have been the simple way to name the repository, but it turns off git's check of the owner. A `/tmp/.git` of another user's could then run a program.

## `quarry ninja` in a checkout that git cannot read

It used to warn, count every file there as ignored, and send each one that a compile then asked for. So the same checkout was refused by `build` and sent by `ninja`. Now it reads the index before any edge runs, and exits with 2 if that fails. If git fails later for a path in the project, as for a damaged submodule, the wave that asked is not sent. `machine/unreadable_checkout` fails without either.

Two cases are not refused. With no cluster nothing can be uploaded. A checkout outside the project, such as `/etc` under etckeeper or a package manager's prefix, often belongs to another user, and its files are sent only when a compile has looked for them.
