# Git's answers for a translated project

**The problem.** Steps saw no `.git`. RocksDB then became a release build with no tests, a failing `assert` passed, and every program said that its commit was 0. Uploading `.git` would give every user the remotes' credentials and all earlier files.

**The choice.** The client asks git, and stores each answer as a file among the generator's inputs. A stand-in for `git` comes first on the steps' `PATH`. It answers questions about changes from those files, and gives questions about commits to the real git, in a small repository that it makes when asked. It allows commands and options by name. Any other question leaves a mark that fails the step, whatever the script does with the exit code.

## Options

| option | why not |
| --- | --- |
| A small real repository, and no stand-in | Git reads its settings at every call, so nothing tells `git remote -v` from `rev-parse`, and an empty answer would pass for a true one. To find whether it is dirty, git needs the index and all of HEAD's trees, and reads every source. The generator would then run again at each edit. |
| The same, judged afterwards by git's trace | It would cover a git at any path. But it cannot change an answer, so the second objection stands, and `describe` needs the whole history. |
| Only stored answers | `log --format` and `describe --match` have too many forms. |
| The client answers when a step asks | A step would run commands on the user's machine, and `--detach` could not work. |
| All commits | About 500 bytes each, uploaded again for every new commit. |

## Long histories

Steps get the newest 1,000 commits, in the order in which git walks, and with no mark that the history ends there. So a walk that goes further makes git complain, and any complaint is a refusal.

`describe` goes further in most real projects: RocksDB's nearest tag is 1,091 commits back. I first stored two descriptions, with and without `--tags`, and formatted them in the stand-in. SDL failed at once, since it names its commit by its hash. `--first-parent`, and a `--match` for another tag, would have failed too.
So the client now stores an outline: each commit's time and parents, and the names of the tags. The stand-in has `git fast-import` make empty commits of that shape, lets git describe or count those, and puts in the real hash. That deleted the formatting, and every option now works by git's own code.

The outline takes 13 bytes a commit, and the client keeps the last one. With 500,000 commits and no commit graph, a new commit costs the client 5 s, and a step that describes it 18 s. The next build takes 0.06 s.

## Those that pass the stand-in by

The `.git` that steps find has a true `HEAD` and branch file, which CMake's common modules read. `config`, `index` and three more are links to files in `/tmp`, whose times of access are checked after each command. Any git or library reads `config` first, so it fails the build.

- I put those files in `/dev/shm` at first, to keep them out of `/tmp`. In a step that is the same directory, so the translation copied them, and every generator failed.
- `cmake -E copy_directory` follows links, so copying a submodule failed. A command that has read all five, of which git never reads `description`, now counts as a copy.

A recipe of an earlier `init` gets a link named `.git` that leads nowhere, if it is in a checkout. The check for links out of the project then fails whatever looks at it, with no new detector.

## Hits

The names of the answers' files are the same at every commit, and so are the sizes inside the project. A recursive glob therefore stays a hit. The small repository has the branch and the tags only if the question may use them. The step that gathers `build-directory` depends on all its inputs, so a layer covers the answers there.

## What the build itself changes

At first the answers were those of the submission, so a build that patched a tracked file was told "clean". Comparing every source with the index would have mended that, but configure would then have run again at each edit.

The stand-in now asks which files the build *may* have written, and reads only those. For its own step it takes the files whose time or mode is not that of a source, or whose change time is after the command's start. For earlier steps it takes the plan and their notes, on which it then depends, so a hit is sound. `cp -p` from one source onto another left no note, and now leaves one. Removals show in a listing of the project's directories, which makes the step depend on all names.

For each such file the client has stored what was submitted and what the index has, in 32 answers by a hash of the path. One answer would have been uploaded whole at each edit. The index alone would not do: a trial gives sources new times, and a file with converted line ends would then have looked changed.
Every question gets its answers through one function, which revises them. What depends on the user's own rules, such as whether a new file is ignored, is refused.

Two other ways were dropped on paper. A second copy of the project among the inputs costs no upload, but every survey of `/build` would walk twice as much. Marks that each writer leaves in `/build` would have made two unordered edges clash.

## Which files have changed

At first the client stored `git status` and `git diff`, and the stand-in worked out the other commands from them. [They differ](bugs/git-answers-were-derived.md), so the client now runs each: four forms of `status`, six comparisons, `describe --dirty` and `update-index --refresh`. They run on a copy of the index, which keeps its time, since git trusts an entry by that.

Each command would look at every file. So one `status` that passes over nothing comes first. If it is empty, so are all others. Otherwise they are asked only about its paths, and a form whose option has nothing to act on is not run again.

| 46,000 files, mean of 20 runs, 4 busy cores | clean, CPU | one edit, CPU |
| --- | --- | --- |
| Answers worked out from two commands | 0.28 s | 0.38 s |
| All twelve, about the changed paths | 0.30 s | 0.63 s |
| Without forms that have nothing to act on | 0.30 s | 0.56 s |

The machine was busy, so only the CPU time of the client's questions and of git counts. Narrowing by a path, `-z`, and what follows the build's own edits are still worked out in the step, and refused where in doubt. A seeded walk over states, settings and a build's edits compares all that with git. Its first run found that `status` hides a directory which has taken a tracked file's place, and `status -uall` does not.

## Settings, and other files of `.git`

The contract forbids uploading settings, so steps get only names, and refuse the questions that those may change. A list of the settings that matter [missed six](bugs/git-settings-passed-for-harmless.md), so the list is now of the harmless ones, within the 13 sections that the commands read. Refusing for any unknown section would stop everybody who has `delta` or `lfs`. Each section has its own answer, so that `tag.sort` costs no hit to a step that only describes. `log.date` is common, and so is `--format=%cd`. The client therefore also stores HEAD's two dates as the user's git prints them.
A look for a file such as `ORIG_HEAD` fails only if the real `.git` has it. Links for such files would have changed the names in the project from one day to the next, and cost hits.

## Real projects

Each was set up once with `quarry init`. At each stage, the version strings in one target were compared with those from the real tools in the same checkout, and all were the same. Each cell has the steps that ran for that target.

| stage | RocksDB | SDL | Google Benchmark | dav1d (Meson) |
| --- | --- | --- | --- | --- |
| it asks | `rev-parse`, `diff-index`, `log`, `symbolic-ref`, `describe` | reads `HEAD`, then `describe HASH` | `describe --match --dirty` | `--git-dir describe`, in an edge |
| commits | 14,262 | 23,729 | 1,968 | 3,032 |
| first build | 4 | 4 | 4 | 59 |
| an edit to a text | 2 | 0 | 2 | 0 |
| a second edit | 0 | 0 | 0 | 0 |
| a commit | 2 | 2 | 2 | 6 |
| a tag | 0 | 1 | 2 | 6 |
| another branch | 3 | 2 | 2 | 10 |
| back at the tag, detached | 2 | 1 | 0 | 0 |
| a second clone | 0 | 0 | 0 | 0 |

The only refusal was SDL's, above. Small projects showed two more, which stay. Cargo reads the index with a library. `go build` asks for every reference that leads to the commit, and for the commit's `go.mod`. Setting `-buildvcs=false` for the project would silently give another program than the checkout does.
Sealing RocksDB takes 0.07 s, and 0.2 s after a commit. On 46,000 files, the answers raise it from 0.1 s to 0.3 s, on 4 busy cores.
`TestAnswersAreGitsOwn` puts about 100 questions to git and to the stand-in, in 23 kinds of checkout. It found that `git show -s` reads trees, and that `status --short` marks a submodule otherwise than `--porcelain`.
