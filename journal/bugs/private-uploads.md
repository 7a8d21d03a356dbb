# Private files reached the shared cache

**How it showed.** Another user could fetch `~/.netrc`, `.git/config` and a private `libcodec.a` by their digests.

**Causes and fixes.**

| file | cause | now |
| --- | --- | --- |
| `~/.netrc` | All that an edge read on the user's machine, after it failed as a step, was sent with later steps. A declared edge has the user's home there. | Of such a run only the project's files that git shares are sent, and [the system's programs and libraries](declared-edges-stayed-here.md). |
| `.git/config` | `git check-ignore` does not call `.git` ignored, so it counted as shared. | No step's tree takes more of a `.git` than its name. An edge that needs more runs on the user's machine. |
| `libcodec.a` | Every library of a name on the search path counted as sure to be opened. | One is sure only if no edge of the wave makes that name, and it is the only one or the first by `-L`. Others wait until a step looks for them. |

Reading the code found three more: a declared directory sent the files that its links lead to, and the ignored files of a build directory in it; and what GCC searches beside `$LIBRARY_PATH` counted as the compiler's own.

The script for these then failed now and then, and had found another. A file that a step had merely listed was sent whole as soon as any guess in the same wave named it. A listed name now counts for nothing, and neither does a step's look at an ignored file that it found by listing.

If the home was a repository, `~/.netrc` still went, with the next build: the last run's looks were guesses, and git offers to track all of such a home. That run's looks are now filtered in one place, and outside the project git's offer sends nothing.

**Tests.** The ninja scripts `private_files_of_declared_edges`, `home_is_a_repository` and `shadowed_library_stays`.

**Cost.** A link may need a second try. A declared edge that runs `git` never runs on the cluster, nor does one that lists a directory and then uses an ignored file in it, as Python does in a `.venv`. Headers of a repository outside the project are first confirmed by the preprocessor. Not measured.
