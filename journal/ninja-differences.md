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
second checkout lost a hit. The scan takes a header's guard for no condition, so a header that is skipped because its guard was defined elsewhere still has its includes sent.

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

The first version failed on a source that a test had written within 5 ms of ninja's start, as scripts do. Such a file is now in doubt only if an edge writes undeclared files beside it,
or the edge that ran then has changed and is no compile or link. One case is left: the edge wrote the file in those milliseconds, and writes none now because of an input that it does not declare.

Three findings were settled by definition and not mended: a file that the generator wrote for an earlier configuration, and what the build of another directory,
or of a deleted one, left among the sources. Ninja's own `clean` leaves those too.
