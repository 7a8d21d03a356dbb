# A one-line edit through a generator

**The problem.** A one-line edit of a CMake project of 20,002 edges took 18.7 s through a generator, and 0.6 s under a warm ninja. The aim was 1 s beyond ninja at 40,000 edges, from a new client.
[Workspace generators](workspace-generators.md) took out CMake and the translation. This entry has the rest.

All figures are from four cores of a busy machine, which ran the client and all eight nodes. Trust the counts and the CPU times more than the wall times.
The project has 800 static libraries of 49 one-line files, and one program.

## Where the time goes, at 40,000 edges

| stage | floor | with the first three changes below | now |
| --- | --- | --- | --- |
| The client hashes 40,800 files and the program | 0.09 s: 0.35 s of CPU, on four cores | 0.09 | 0.10 |
| Sealing | 0.02: my estimate for hashing the text once | 0.06 | 0.05 |
| Evaluation | 0.04: about what a walk of as many ordinary hits takes | 0.74 | 0.23 |
| The compile and the archive | 0.10, as under ninja | 0.17 | 0.16 |
| The link | 3.5, as under ninja | 3.94 | 4.01 |
| Ninja reads its manifest and asks about each file | | 0.7 to 0.9 | |

Five edits, taken in turn: ninja 4.40, 4.17, 4.35, 4.28 and 4.47 s, and Quarry 5.14, 4.29, 4.30, 4.71 and 4.61 s. The medians differ by 0.26 s.
That was before the probe described below. The first edit after a restart of all nodes takes 11 s, and the second 5.3 to 5.6 s.
I had expected the link to be slow because of the sandbox. It takes 3.5 s under ninja too.

## A target without the build directory

Every output passed through a step that took each edge's layer twice, and ran after each edit: 8.4 s at 20,002 edges.
Now a target's tree has its ancestors, and then the edges that are not plain or that name its path. With only plain edges that is a merge, and no step runs. Otherwise a step of 15 ms carries out the removals.

The check for two unordered writers is a step of its own. It takes plain edges' outputs from the plan, so it runs again only when another edge's layer changes.
What is lost: two unordered plain edges that write one file which is no output fail only a build of `build-directory`. That still has the old step and its cost.
Each of them writes the whole file, so the result is that of one of ninja's orders. That is not so if one of the two is a custom edge, which may add to the file. At first that went unchecked too. The plan now lists such files of plain edges.
And a target no longer builds the plain edges that nothing else needs: `git2` of libgit2 takes 260 steps, of 772 edges.

## Layers merge as a tree

The link's view was one merge of 40,000 layers, each six directories deep. Groups of about 32 now merge first, cut where the hash of a name says, so an edit redoes a few small merges. I did not measure this alone.
Laying trees over each other is associative but for one case: a directory, then a file, then a directory at one path. That now fails by name.

## Plain edges start under a script

One byte more in the program ran all steps again. A script now starts a compile, link or archive, and calls the program only if earlier edges have left removals, dates or files in `/tmp`.
A single call of a compiler gets no second shell. I did not measure the time that either saves.

## Carrying results over

Each edit gives every workspace step a new tree. For each, the evaluator merged that tree, hashed an identity, looked for it in the ledger in vain, and then looked up the entry that matched.
The 800 archives were worst: each merged two directories of 800 entries.

| option | |
| --- | --- |
| Give an archive no sources. | A guess about what `ar` reads, and no help to links. |
| Merge in parallel. | The same work. |
| Skip whole subgraphs by a union of their observations. | It would cost only what changed. But the build must still count, retain and list each step, and shared steps would count twice. Not built. |
| **Compare the layers, and keep the last result.** | Chosen. One comparison for each changed layer, and a few binary searches for each step. |

Such a step has no identity, so the build's list of matches names it by a hash of its family and inputs, and a query does the same.
My first version let a query use an identity that another build had left on the page. The random test of overlapping builds failed for that in 11 seeds.

By itself this took evaluation from 0.74 to 0.23 s, and the three schedulers' CPU for an edit from 1.6 or 1.7 s to 0.8 s, leaving out edits during which a follower rehearsed.
It is still a visit of each step, and a list of 64 bytes for each.

A comparison needs the changed directories, and a new test showed that they came only with the first batch of 2,048 searches. So the first step that lacks one is searched for at once.
That took an edit of 1,020 steps from 2,002 look-ups to at most 20.

## Real projects

Three edits each, from a new client, with the recipe of `quarry init`. None was tuned to.

| project | edges | ninja | Quarry | what ran |
| --- | --- | --- | --- | --- |
| libgit2, CMake | 772 | 0.27 to 0.28 s | 0.53 to 0.55 s | the compile, the link, the offer |
| libpng, CMake | 68 | 0.23 to 0.25 s | 0.69 to 0.76 s | five edges, the check, the offer |
| OpenBLAS, CMake | 7,474 | 5.8 to 6.3 s | 9.1 to 9.8 s | the compile, the archive, the offer |
| FriBidi, Meson | 73 | 0.26 to 0.27 s | 2.25 to 2.40 s | the generator, four edges, the offer |

Meson calls `stat` on each source, so it runs again after any edit that changes a size. That is 1.6 s of FriBidi's time.
OpenBLAS misses the aim too. Its one archive of about 7,300 objects takes 8.4 s as a step, and ninja's whole build 5.9 s. All else takes 0.85 s.
Its cold build took 375 s, and ninja's 248 s. I did not compare these projects' files with ninja's, which built them at other paths.

## Four projects, measured later

Five edits each, ninja and a new client in turn. Each edit appends a variable to one source. The first three projects are new, and the machine's load was 70 to 400.

| project | edges | ninja | Quarry | the medians differ by |
| --- | --- | --- | --- | --- |
| FLINT 3.0.1, CMake, without LTO | 5,492 | 1.88 to 2.05 s | 2.48 to 2.85 s | 0.73 s |
| libwebp 1.2.4, CMake | 101 | 0.27 to 0.38 s | 0.72 to 1.55 s | 0.44 s |
| Pixman 0.42.2, Meson | 37 | 0.13 to 0.21 s | 2.72 to 3.37 s | 2.84 s |
| OpenBLAS, CMake | 7,295 | 6.03 to 8.51 s | 6.96 to 8.30 s | 1.30 s |

**OpenBLAS.** The five pairs differ by 0.05, -0.48, 0.41, 0.50 and 2.27 s, so the noise exceeds the aim. All but the archive takes 0.7 s.
I had suspected the staging of its inputs. But an archive of 7,300 synthetic objects took 7.17 s as a step, and `ar` and `ranlib` took 7.09 s of that.
Outside a step they took 4.7 to 5.5 s, and five whole builds took 5.6 to 8.1 s. So what is lost is lost inside the tools, whose calls pass the overlay, FUSE and the observer. No one of those stood out in a profile.

**Meson.** The floor is `meson setup` itself: 2.1 s for Pixman on a plain disk, and 2.3 s in the step. The translation takes 0.05 s.
Meson calls `stat` twice on the edited source, and nothing outside its process can tell whether it uses the size.

| option | why not |
| --- | --- |
| Configure with empty sources, or ignore sizes. | Wrong for a project that calls `fs.size`, or compiles a source in a check. |
| Patch Python's `os.path.isfile` to call `access`. | It changes the user's tool, and must follow Meson's versions. Not built. |
| Run the edges on a guess while Meson runs. | `speculate` leaves workspace generators out. It could hide 0.6 s of Pixman's 2.8. |

## Cold builds

CPU seconds of all eight nodes, the steps and the client, against those of CMake and ninja. Each is one run, and the load changed between the two builds.

| project | ninja's mean edge | ninja | Quarry | of which nodes, sandbox |
| --- | --- | --- | --- | --- |
| FLINT | 0.14 s | 783 | 991, or 1.27 times | 142, 33 |
| OpenBLAS, with Quarry under far more load | 0.20 s | 1,431 | 2,136, or 1.49 times | 320, 62 |
| Pixman | 0.44 s | 18.2 | 22.0, or 1.21 times | 2.9, 0.6 |
| 1,500 tiny files | 0.025 s | 37.8 | 81.0, or 29 ms more for each | 25, 6 |

In a profile of FLINT, the compiler and assembler had 79% of the samples, the nodes 8.5%, the supervisor 2.2%, and the script around each compile 3.9%.
Schedulers, caches and builders had about equal shares. The builders also compare the times of the system's files once a minute, which was a sixth of the nodes' CPU on tiny files.

The script's search for `#import` split the depfile at an escaped space. If both halves of such a name were files, it searched those, and a compile could differ from ninja's.
Now any escape sends the list to the program. The shell reads the first 512 bytes itself, so a tiny compile starts one process fewer. I did not measure that alone.

## On a quiet machine of 32 cores

One cold build and five edits each, with two builders of 16 slots. GEOS is a new project.

| project | edges | cold: ninja, Quarry | cold CPU: ninja, Quarry | median edit: ninja, Quarry |
| --- | --- | --- | --- | --- |
| tiny files | 40,000 | 46 s, 117 s | | 4.72 s, 5.05 s |
| tiny files | 8,000 | 9.9 s, 23.4 s | 219 s, 466 s | 0.99 s, 1.16 s |
| GEOS 3.11.1, CMake | 384 | 15.1 s, 19.3 s | 411 s, 480 s | 0.66 s, 1.99 s |

I had expected a quiet machine to bring a tiny edge under 20 ms beyond ninja. It takes 31: 13 in the nodes, 12 in the step's processes and 6 in the sandbox.
GEOS configures again after each edit, for 0.9 s. It finds its sources with `GLOB_RECURSE`, which asks for the status of each, and so depends on its size.

## Tests

`TestRecipeSeeds` passed the new seeds 820001 to 820550. Three in four now use a workspace generator, and each offered target is compared with the build directory's.
It later passed 930001 to 931000, and 940001 to 941000 with the depfile read exactly.
With the comparison of outlines taken out of the carrying, the random test of overlapping builds fails in 41 seeds.

## Generators that looked at sizes

**Meson.** A trace of versions 1.0 and 1.12 showed that both of its calls come from Python's `os.path.isfile` and `os.path.isdir`. So I had been wrong that a patch must follow Meson's versions.
`quarry meson` has those two use `access` for a file with an ending, below the working directory, that is no link. It gets into Python as `sitecustomize`, and takes itself out of the environment, so Meson's children are as before.
No observation is weaker: the tool asks for less, and the builder sees what it asks. If a later Meson calls `stat` again, it only runs again. One answer differs: a named pipe with such a name counts as a file.

**CMake** has no such hook. So `speculate` now takes a workspace generator, and `quarry init` sets it.
Putting new digests into the sealed recipe cannot work, since that names a directory which merges the inputs with what the generator wrote. The guess is instead the sealer itself, with the present inputs and the last outputs.
If the generator repeats them, the sealer and every edge are hits. By itself that hid all but 0.03 s of what follows Meson on Pixman, and left the edit at 2.9 s beyond ninja.

Five edits each, with both changes. The last three projects were chosen before any was measured. A fourth, libflame, needs a newer CMake.

| project | cores | edges | ninja | Quarry | the medians differ by |
| --- | --- | --- | --- | --- | --- |
| GEOS | 32 quiet | 384 | 0.47 to 0.56 s | 1.07 to 1.27 s | 0.59 s; it was 1.33 |
| Pixman | 32 quiet | 37 | 0.11 to 0.15 s | 0.59 to 0.62 s | 0.49 s; 0.64 on busy cores, where it was 2.84 |
| curl | 3 busy | 194 | 0.30 to 0.39 s | 0.56 to 0.61 s | 0.28 s |
| GSL | 3 busy | 784 | 0.50 to 0.58 s | 0.86 to 0.94 s | 0.38 s |
| libuv | 3 busy | 39 | 0.27 to 0.29 s | 0.48 to 0.53 s | 0.21 s |

OpenBLAS and FLINT were not measured again. In one profile, `ar` and `ranlib` took 7.8 s of CPU for 7,300 objects in a step, and 7.3 s outside.
