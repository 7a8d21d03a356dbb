# Run only what ninja would, and try the rest in a view

**Problem.** `quarry ninja` imitated a clean build on the user's disk. It removed and hid files, reran edges that ninja would skip, undid those runs, and guessed from times of birth whose each file was.
Each fix added a detector. The package grew from 11,400 to 18,700 lines and still had 19 known issues, three of them lost edits. Real ninja passed every case of lost data that it could run.
Plain ninja is not enough either: it keeps stale code after an edit of a script's helper, and compiles against a removed edge's header.

**Choice.** The eight rules in the package's doc comment. Only ninja's own commands and an exchange that keeps the old file write the user's files, so a crash needs no recovery.
`verdict.Of` is the rules as a function of nine facts, and its test goes through all 2,560 combinations. The [view](ninja-view.md) is a package of its own.

Gone: the undo, the warden, setting aside, the copies of originals, the shifted times, the spans of ninja's log, every use of a time of birth to find an owner. Of an earlier release's records, only which edge made which file is read. Without that, a header that the first release left passed for one of unknown origin.

## Which commands are observed on the disk

Observing must not change a run. It can: the filter makes `sudo` fail, and the tracer [cuts some transfers short](bugs/cut-transfers.md). A filter cannot be removed, so the choice comes before the start.

| option | cost | why not |
| --- | --- | --- |
| Observe all, and try again after a sign of harm | Nothing, for a cold build | The run has been changed by then, and cannot be undone. |
| Observe a command once a view has shown it to be harmless | Twice when cold | New inputs take new paths. And nearly every later run meets its old output, so it is tried anyway. |
| Run a script unobserved, and try it afterwards | Twice | The try finds the run's undeclared files and patches, and only a guess could tell them from sources. |
| **Try a script first, run it unobserved, and compare** | Twice | Chosen. |

Compilers, assemblers, archivers, the simple file tools and Meson's symbol extractor are *plain*: they are observed, and run once. A script whose record holds is not tried first either, which spares most runs of a version stamp.

The comparison gives something for nothing. If the try met no old file, both runs were clean, and a file that differs *varies*. Quarry then knows not to believe a later difference in it. If it is a declared output, one more try tells why: two tries that agree show that the view misleads the command, whose record is then of the wrong branch, and it is unverified.

The price, in processor time of the client for a cold build, one run each on a busy machine:

| project | scripts | before | now |
| --- | --- | --- | --- |
| libpng, CMake | 16 of 62 edges | 3.7 s | 5.0 s |
| FriBidi, Meson | 7 of 65 | 4.9 s | 9.4 s |

That includes one try of the generator. A build with nothing to do took 0.04 to 0.06 s, before and after.

## Doubts have three grades

With one grade, a new terminal fails every project that patches a source: the variable has changed, and `patch` cannot be tried twice. So only some signs count as "something that it saw has changed" for an edge that cannot be tried:
other bytes in a file of the user's that it read, a file that has come or gone, an edited output, and the use of a removed edge's file. The environment, the system, a repository's insides and a file's time make it unverified instead. All of them have an edge tried, if it can be.

Wrong guess: that a file which was only asked about should count. CMake asks about every source, so an edit in an `ExternalProject` made its configure step stale.

## Smaller choices

- **Due** is ninja's rule, on the files as they are when an edge's turn comes. Ninja looks at sources once, at its start, and would run such an edge one build later. A depfile that stays is read at the start, though: when two edges shared one, a late reading made the second due, and it overwrote an edit.
- **A swap dates its files now**, so that ninja's own rule makes the later edges due. That is why they must be harmless, and why no table of shifted times is needed. At first every plain command counted as harmless. `cat a > ../local.cfg` is plain, and lost an edit. Now its files must be unedited and in the build directory.
- **Meson's symbol extractor** is plain. Otherwise no object of a shared library could ever be swapped.
- **An edge that changes another's file** is not tried on its own earlier change, since nobody has the file as it was. The old code kept originals for that. It is now unverified.
- **Undeclared files among the sources** are hidden from their own edge's try. If only they differ, it is unverified and no failure, since a fresh build directory would find them too.
- **Actions** are not compared with anything. But `install` would ship a dropped plug-in. So while a removed edge's file exists, an action is tried for five seconds, and is refused if it reads one. Once ninja has run scripts in a directory, nobody knows their undeclared files, and actions there are unverified.
- **The console pool** was at first never tried, since its command may be waiting for the user. It [now is](ninja-fewer-exemptions.md).
- **A compile on this machine** depends on the variables that a step gets, and on the processor. With the whole environment, each new terminal swapped every object that has a random seed, and kept the old ones.
- **Waiting for an edge whose file a try missed** hung two scripts that wait for each other. A try that was stopped now orders nothing.

## What testing found

The differential test, and use by a second model, found these in the first version. Each has a case, and ended in one of the rules.

| what went wrong | the wrong guess |
| --- | --- |
| `mv t d` moved `t` into the old `d`, and the difference passed for noise. | That to replace a file is never to use it. Only emptying it is not, and its mode still stays. |
| A swap of a side file made the scripts after the edge due. | That a swap renews all outputs, as a run does. |
| An edit was taken for the edge's work, and swapped out. | That a run on the disk writes all that its try wrote; and that a file older than the end of ninja's run is from that run. |
| An edited output was overwritten after a swap. | That ninja's log vouches for a file. Meson resets the log to the files' times, so such outputs are now copied first. |
| A header of an earlier configuration stayed in use under `_deps`. | That the emptied directory may keep all of `_deps` and `CMakeFiles`. |
| An `ExternalProject` that ninja had built was stale. | That an edge writes what it declares. |
| Other bytes were excused, since the file's times were older than the output's. | That times can tell. They now excuse only a change from before a run that Quarry did not see. |

## Real projects

zlib, libpng and libevent with CMake, and FriBidi, libfuse and dav1d with Meson, each went through 18 builds: edits of a source, a header, a build file and a further input, a new terminal, an option, a commit, two older commits, two turns of ninja, an install, lost records, and taking over from ninja.
No build failed or needed `--redo`. The only edge that was listed is an `install`, after ninja had run scripts in that directory. Five times each, all outputs were compared with those of ninja in a fresh directory at the same path. They were equal but for two things in zlib:
an object with coverage has a random stamp, and its `CMakeLists.txt` notes in the cache that it has written `zlib.map`, and never writes that again. The cache is configuration, which Quarry takes as it is.

## What is given up

- What real ninja left undeclared among the sources is a source, as for a fresh build directory. The guesses that caught some of those also hid users' files.
- Owners, attributes and counts of links are not compared, and a directory for outputs keeps its mode.
- A command that fails on its own old files, as `mkdir` does, fails as under ninja.
- A link with a `POST_BUILD` command is a script. A change that ninja overlooks, before such a link, needs `--redo`.

## Size

The aim was 12,500 lines without tests. It is about 16,400, from 18,700. The view added 1,000, and the translation has 2,600. Recording, comparing and concluding took more than was foreseen.

## A log and an output of one tick

A run by real ninja is taken to have ended when its log was last written. That bound was used only if the log was newer than the output, but a quick command's output often has the very same time.
The end was then guessed from the command's duration, which load stretches, so an edit made just after ninja passed for the edge's own file and was swapped out, with a copy kept. The suite failed twice for this, and the first time it was taken for mended.
