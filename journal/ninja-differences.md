# The last differences from ninja

## The problem

The [first search](ninja-differential.md) ended with six differences, and the manual listed five more as limits. A second search, made from the
manual alone, then found twenty. Nearly all are of three kinds.

## A file was sent that no compiler reads

The scan for `#include` lines ignores conditions. In a repository, git says which files are private. Outside one, nothing does.

| option | verdict |
| --- | --- |
| Send a conditional header only once a step has missed it | A compile stops at its first missing header, so a common header with four true conditions would use up every edge's three tries. Not built. |
| Run the preprocessor on the user's machine for every compile | Exact, but a second checkout would preprocess the whole project. Not built. |
| Send what no condition can skip. For each other file, preprocess the first compile that may reach it, and any that has missed a file | Chosen. |

None of the seven projects is a repository. All their compiles stayed on the cluster. One edge of libgit2, two of GLib and two of systemd went there twice, and no
second checkout lost a hit.

That version still trusted the scan where it saw no condition. But a guard may be defined elsewhere, and an `#include` may lie in a raw string or a continued comment.
Now the scan only chooses which compile to preprocess, and is sure of nothing but Fortran's own statements. A cold build of systemd, outside a repository, preprocesses about 420 sources
on the user's machine. In a repository only generated and ignored headers need that. A list of more exceptions was not built, since it could not be complete.

An edge's old record was trusted too, so an ignored header's new bytes were sent after its `#include` had gone. A file that has changed since the record is now a guess like any other.

## A look was not recorded

| what | now |
| --- | --- |
| Hard links | The count is part of a source's signature, less the links of edges that do not come before. Counting them all had made one edge's `ln` a change for the others. A later edge's link is removed when an earlier edge looks. |
| A write through a hard link | It is a write to each name that an edge made. |
| A directory's time | It counted for a list of ten archivers. Now it counts for every edge that calls `stat` on the directory or opens it, unless that only compiles. `readlink` does not count, since `realpath` asks it of every parent. Nor does a directory in which an edge writes. |
| `/proc/sys` and `/sys` | Their text is recorded. The boot's id stands for the rest of the machine. |
| A listing of a directory that the edge made | It was left out, so a file that the user saved there went unseen. |

## A file of an unobserved command was taken for a source

This is the weak point, and it cannot be closed wholly: such a file differs from the generator's or the user's only by its times and its place.

- Seed 6311 was put down to `SIGKILL`, which had nothing to do with it. An edge had written its file within 10 ms of a regeneration, and the margin gave it to the generator.
  Doubt now goes the other way, since a regeneration brings a generator's file back.
- Ninja's log has no line for an edge that failed, and no time for a custom target. CMake compacts it at each regeneration, and a copy gives every file a new birth.
  So three signs were added that need no log: lying in a directory that an edge made, lying beside an edge's undeclared files and being newer than the manifest, and appearing while a console target ran alone.
- The first of those hid a file that CMake had newly configured into an edge's directory, and the edge stayed up to date. Its own test caught that before it landed.
  An edge that would meet such a file now runs, which brings about the regeneration that settles it.
- Taking every file younger than the first build for a leftover was rejected: it would remove `CMakeCache.txt`, and what `FetchContent` fetches once.
- Those signs are guesses, and the first version removed what they pointed at. The search then lost a saved game in `bin/res`, and notes written during `ninja test`.
  A guessed leftover is now only moved aside, also for a regeneration, and comes back unless something has taken its name.
- Only files were recognised at first, so `cp -r` copied into the directory that it had made under ninja. A directory that holds only leftovers is now one too.
- What stays in doubt is named. Among the sources the build fails, since hiding the user's file is the worse mistake.

An edge that always runs keeps its undeclared files only until it is seen to change them. One that uses the network never does, so an `ExternalProject` downloads in every build.
That keeps the rule: with a server on loopback, an unchanged archive ran no other edge, and a changed one gave the new program. It downloads with `URL_HASH` too, which only costs time.

Two findings gave other bytes, with a warning that named the file. In both, ninja left it at the top of the build directory before Quarry first ran there,
and then failed or had its log compacted. That warning is gone. The options were weighed, and only the last was built:

| option | outcome |
| --- | --- |
| Fail wherever it warned | Every long-lived directory whose edges overwrite their own undeclared files would fail at its first build. |
| Hide the file, as in a subdirectory | The user's file, or one that the generator writes only once, would be hidden with no failure. |
| Compare its time with the first manifest's | A regeneration replaces the manifest and ninja's log, so that time is lost. |
| Run the generator without it, then the edges, and fail if none writes it | Chosen. The doubt is stored, so the failure repeats until the file is removed or touched. |

The generator's inputs, such as `CMakeCache.txt` and `args.gn`, are never set aside. The old file comes back even if the generator wrote a new one, since the user may have edited it.
A new file is the user's without asking if ninja has logged nothing and no other edge ran on this machine, since an edge that failed under ninja would still be due.

The first version failed on a source that a test had written within 5 ms of ninja's start, as scripts do. Such a file is spared only if all that ran then were compiles and links
with the same commands as now, and no edge writes undeclared files beside it. Sparing it whenever ninja saw no change in the edge was wrong for an undeclared input or a variable.
So a script that creates an untracked source after the manifest, and starts ninja at once, can now meet the failure.

A third search, with random histories of failed, interrupted and cleaned runs of ninja, got other bytes in 15 of 16. The causes:

| cause | now |
| --- | --- |
| Only the build directory was searched. | The sources are too, for the times of commands that are no compile or link. So are ignored files beside an edge's own. |
| CMake has the log rewritten, and then no custom command's line counted. | It counts unless the output shows that the logged time is another file's. |
| A leftover among the sources had to be younger than the log, which each regeneration makes anew. | It need not be. |
| A failed command has no line, and a removed edge loses its own. | An output with no line shows that ninja ran. After ninja, the generator must write again what edges meet beside the outputs. That costs one regeneration, once. |
| A hard link has the birth of its other name, and `cp -r` gives new times. | Both are allowed for. |

These are still signs, and no proof. A file with none is a source by definition. One example is the file that a failed command left among the sources, where git does not ignore it.
Doubting every untracked file after each run of ninja would close that, but would fail on every new header of the user's, and on all that `FetchContent` fetches.

The same search found that the directory of a removed edge's output stayed in sight, that `#pragma GCC dependency` compares times, and that niceness was no input.
It also moved an older `CMakeLists.txt` back, which ninja overlooks. The state now holds a hash of the generator's sources.
Where it has none yet, a source that was changed after the manifest counts. That regenerated a copy of systemd for nothing, so a copied manifest is exempt.

Three findings were settled by definition and not mended: a file that the generator wrote for an earlier configuration, and what the build of another directory,
or of a deleted one, left among the sources. Ninja's own `clean` leaves those too.

## A path or an inode reached an output unseen

A fourth search found results that depend on the checkout, though no output holds its path.

`-ffile-prefix-map=/x/w=.` compares text, so it also rewrites `/x/w-sdk`, and only in the checkout `w`. The builder tied such a result to `w` if the command named the neighbour,
but `w` still took the results of others. Now a compile with a map is not portable if its command names such a path, or the files sent with it include one. That holds for giving and taking alike.
Asking whether the neighbour is on the disk would be simpler, but `app` would then share nothing with `app-topic`. A source can also name the path, as in `#line`. That is checked when a result is taken, and the edge then runs locally.

A linker script's pattern, such as `*boot*:*(.text)`, is matched against an input's whole path. A link with `-T` is no longer portable. A script can also come as an input under any name,
which the command does not show. If a portable link has read one with `SECTIONS`, it runs locally. Judging the patterns was not built: it needs a parser for each linker, and saves one link a checkout.

Clang names an OpenMP target region after the device and inode of its source. Every Clang compile with `-fopenmp` now runs locally, since a macro can make the pragma.
CUDA, HIP and the flags for offloading were never understood, and so already ran there. The hash of a remote edge's surroundings has changed too, so that no output from before these rules stands.

The same search, of 18 new projects and 68 scenarios, found three differences in the driver. `.quarry` made `git status` dirty, a link's own time was no input, and directories among the sources kept an old umask's mode.
Those are mended, and the manual's limits have what is left of each kind. No new search has followed these fixes.
