# Searching for a result that differs from ninja's

## The problem

The cases in `test/ninja/testdata` were written beside the driver, so they hold the hazards that its author thought of. This search
was made from outside: from the manual, `--explain` and the rule, without reading the code. The rule is that a build leaves the files
of a clean build by ninja on the user's machine, or fails and names the cause.

## The random test

`test/ninja/differential` turns a seed into a project of about four ingredients out of 26, and six turns.

| Part | What varies |
| --- | --- |
| Compiles | GCC and Clang, flags, three kinds of depfile, response, specs and configuration files, precompiled headers, LTO, wrappers, side outputs, dates |
| Searches | Shadowing headers and libraries, `__has_include`, links, equal headers, ignored headers, `CPATH` and its kin |
| Generators | Undeclared inputs and outputs, listings, modes, variables, restat, dyndep, stamps, appends, files that two edges write, edges that are removed |
| Layout | Three build directories, absolute or relative sources, three checkouts (two of one length), four umasks, regeneration as CMake or GN does it |
| Turns | Edits in place, by a new file or keeping the time; a return to an earlier revision; damaged outputs; a deleted `.quarry`; SIGINT and SIGKILL; failing edges |

An ingredient is a function that asks for its choices by name, and an edit is another answer to one of them. So no code describes
edits, and every combination is a valid project. All seeds share one cluster and no salt, so each can be handed another's result.

Ninja first builds each turn from nothing, at the checkout's own path. Moving a checkout aside for that would change times
that Quarry may rely on, so all references are made before the first turn. The test then checks that:

- Quarry leaves the clean build's bytes, modes and links, and nothing that no build by ninja made;
- it fails where ninja does, and names the edge;
- ninja after Quarry runs the same edges as after a clean build of its own, with or without an edit;
- Quarry after Quarry writes nothing;
- the cluster's disks hold neither the name, the bytes nor the digest of an ignored file.

Four failures were the test's own. It damaged the manifest as if it were an output. It expected ninja to settle, but ninja runs a compile
for ever if a header is reached by `link/../x.h`. It expected ninja to rebuild a library whose edge came back with its output still fresh. And it raced the
edges that then outlived a killed build. That last is inferred: the one seed did not say.

| Commit | Seeds | Failed | Why |
| --- | --- | --- | --- |
| b1f8c67 | 500 | 1 | The race above. These first two runs had 23 ingredients, and excused an undeclared file's old mode. |
| 2e711e3 | 1,000 | 23 | Needless runs: counting a source's hard links made one edge's `ln` a change for the others. |
| 2d44e32 | 200 | 4 | Three undeclared files of an earlier build were not recognised; one needless run. An ignored file was sent. |
| 3e88afb | 600 | 28 | 16 wrong trees, 7 needless runs, 5 hangs of launchers after SIGKILL. An ignored file was sent. |
| e3b4237 | 160 | 35 | Mostly that ignored file, now checked for each seed: a try that misses one header goes on to another. |
| 0fa646f | 466 | 65 | 61 of that leak, 3 wrong trees, and the library above. |
| 1fac28a | 1,110 | 3 | Twice a stray temporary file or depfile, once an old mode. No wrong bytes and no leak. |
| d872139 | 2,000 | 3 | Twice a killed edge's temporary file. Once ninja's log kept a link's time after its source's had gone back. |
| 05a65f8 | 2,000 | 0 | |

The runs at 0fa646f and 1fac28a were stopped for lack of time, before the search of the cluster's disks. Since d872139, a quarter of the checkouts have no git.
A seed costs three to seven seconds of processor time.

## The search by hand

About 590 small scripts each played one scenario with both tools. What they found, by kind:

| Kind | Instances |
| --- | --- |
| A file was lost or emptied | `ln -s x out && touch out` made an empty `x` on the builder, which replaced the real one. A rerun removed a directory that the edge had moved in, or half of one that it had fetched. |
| An ignored file was sent | It was included under `#if 0`, shadowed, or behind a link; or git refused a checkout of another owner. |
| Ninja missed an edit afterwards | A header dated in the future dated the outputs ahead. `deps = msvc` logged no headers. |
| A builder gave other bytes | Equal headers with `_Pragma("once")` or `#import`; `CCACHE_BASEDIR`; a compiled wrapper named `gcc`; Clang for Windows or Darwin; files in `/dev/shm`; a default ACL. |
| A look was not recorded | Owners, extended attributes, a generated file's time, the processor affinity, a `mkdir` that fails. |
| An earlier build showed through | Two edges that append to one file, a moved checkout, the directory of a later edge. |

All of these were mended, and their scripts pass. Two mends did harm of their own: recording the time of directories made every LTO link
depend on `/tmp`, and the count of hard links is in the table above. The first was narrowed, and the second taken back.

The expected weak point, a path that reaches a result in a second checkout, gave nothing in about 130 scripts. The real one is the
undeclared file of a build that Quarry did not see: only its time of creation tells it from a file of the configure step.

Sixteen real projects were built cold, in a second checkout, and after edits or a new configuration, and compared with ninja's clean builds.

| Generator | Projects |
| --- | --- |
| CMake | libjpeg-turbo, json-c, libpng, libuv, yaml-cpp, c-ares, re2c, libzip |
| Meson | FriBidi, libfuse, pkgconf, libepoxy, p11-kit |
| GN, or its own | mini_chromium, GN's example; ninja |

They used GCC, Clang and conda-forge's GCC 13, four umasks, odd paths and a user who is not root. No difference was Quarry's. Those that
showed were LTO objects, an archive from conda-forge's `ar` (made on the user's machine, and taken to hold times), and files that the configure step writes.
Only libzip, FriBidi and mini_chromium were built again on 1fac28a.

## Still different on 1fac28a

Six differences were left. [They and a second search](ninja-differences.md) have an entry of their own.

## What the test cannot reach

- The user and the builders share a kernel, a processor and `/usr`. Other system files were tried only by hand, with bind mounts.
- It runs as one user, with no faults in the cluster, no network edges and no declared hermetic rules.
- Files that ninja itself does not repeat (precompiled headers, GCC's LTO objects without a seed, link maps) are compared by mode only.
- The times of outputs and the modes of directories are not compared. Outputs of edges that are gone may stay, as under ninja.
- A source is never edited while a build runs.
- The search of the cluster's disks would miss a name in a compressed file.

## The fourth version's seeds

Seeds 1 to 2,000 pass at 05a65f8, daf928a and ad9201a.
