# Real projects beside ninja

The aims: a cold build within 1.15 times ninja's; a second checkout 20 times faster than that; 0.5 s when nothing changed; at most 0.5 s over ninja
after one edit; no link after a comment; no compile after an unrelated file. **The last two are met. The first two are missed on every project.**

## The projects

All are Debian 12's sources (`apt-get source NAME`), unchanged.

| project | edges | settings (`-D`) | edited file | brings |
| --- | --- | --- | --- | --- |
| libgit2 1.5.1, CMake | 632 | `CMAKE_BUILD_TYPE=Release USE_HTTP_PARSER=system USE_NTLMCLIENT=OFF REGEX_BACKEND=regcomp DISABLE_ONLINE_TESTS=ON` | `src/libgit2/blame.c` | `__FILE__`, side outputs |
| LAPACK 3.11, CMake | 3,437 | `CMAKE_BUILD_TYPE=Release BUILD_SHARED_LIBS=ON BUILD_TESTING=ON BUILD_COMPLEX=OFF BUILD_COMPLEX16=OFF` | `SRC/dgesv.f` | Fortran, dyndep |
| Cap'n Proto 0.9.2, CMake | 184 | `CMAKE_BUILD_TYPE=Debug` | | C++, its own generator, debug information |
| GLib 2.74, Meson | 1,421 | `buildtype=release` | `gio/gfile.c` | its own generators, shared libraries |
| systemd 252, Meson | 2,078 | `buildtype=release mode=release static-libsystemd=true` | `src/journal/cat.c` | version scripts, a version stamp, a directory as output |
| Wayland 1.21, Meson | 88 | `buildtype=release documentation=false` | `src/wayland-shm.c` | its own generator |
| libxkbcommon 1.5, Meson | 170 | `buildtype=release enable-x11=false enable-wayland=false enable-docs=false` | `src/state.c` | bison |

    go run ./tools/load project SOURCE-DIR --edit FILE -D SETTING... --builders 1 --repeats 2

That builds twin checkouts at one path, one with each tool, and compares every file of the build directories after each row. All files were equal in all runs,
but for libgit2's `.clarcache`, which holds its sources' times (`--ignore .clarcache`). Cap'n Proto was compared by `diff -r`: only logs differed.

Their own tests ran after `quarry ninja` (f79b832), as `nobody` with no network, and gave what they give after ninja: libgit2 2 of 2 suites (`invasive` left out), LAPACK 52 of 52,
Wayland 23 of 23, libxkbcommon 20 of 20, GLib 317 of 320 (without `slow` and `flaky`), and systemd 1,075 with 30 skipped and 1 failed. The same four fail after ninja.
Cap'n Proto passes 5 of 5 (c29ff1f). gdb lists the source of the debug build of `capnp` from its own checkout.

## What sharing only understood commands cost

The [second driver](ninja.md) keeps every edge that it does not wholly understand on the user's machine, and sends the toolchain along. All seven projects still gave
ninja's files, and every compile ran on the cluster. The projects' own tests were not run again. The sections after this one are about the first driver.

| project | cold: edges on the cluster | on the user's machine | a second checkout: cached |
| --- | --- | --- | --- |
| libgit2 | 630 | 2 | 68 |
| GLib | 1,286 | 135 | 1,280 |
| systemd | 1,874 | 204 | 1,874 |
| LAPACK | 3,413 | 24 | 0 |
| Cap'n Proto | 180 | 4 | 0 |
| Wayland | 77 | 11 | 77 |
| libxkbcommon | 165 | 5 | 163 |

So it cost a second checkout hardly a hit: what stays local is mostly custom commands, which ran again in each checkout before too.
Nor did it cost seconds. These are single runs at 5c59c37, on the idle machine described below.

| seconds | libgit2 | GLib | systemd |
| --- | --- | --- | --- |
| cold: ninja / first driver / second | 6.1 / 17.0 / 16.5 | 13.5 / 32.9 / 26.6 | 17.6 / 49.1 / 40.1 |
| a second checkout | 6.2 / 13.8 / 13.3 | 13.3 / 4.0 / 3.6 | 15.9 / 7.3 / 5.4 |
| nothing changed | 0.04 / 0.2 / 0.09 | 0.04 / 0.3 / 0.17 to 0.29 | 0.12 / 1.2 / 0.83 |
| one source edited | 0.48 / 1.4 / 1.3 | 1.6 / 3.8 / 3.4 | 0.26 / 1.75 / 1.1 |
| ninja with ccache: cold; second checkout | 8.1; 2.4 | 15.1; 3.2 | not measured |

The first driver's figures are from an earlier run, in which ninja itself was up to 14% slower, so small gains mean little.
ccache had `base_dir` set. That rewrites paths in commands, so libgit2's objects are then not those of a plain build.

A cold build still takes 2.0 to 2.7 times ninja's, against a revised aim of 1.3. Building `libgit2.so` took 28.9 s of processor time under ninja and 47.8 s under Quarry.
About 35% of a profile was the tracer and switches of context, and 7% the builder. `-fno-canonical-system-headers` brought 47.8 s down to 43.1 s,
and was rejected because it changes the debug information. No cheaper way of observing was built, and no project of LLVM's size was tried.

## After the last differences were mended

At 2ac48bc, all seven gave ninja's bytes and modes in the whole checkout, `.clarcache` included. Every compile ran on the cluster, and the edges on each side were
those of the first table above. So were a second checkout's hits for GLib, systemd, Wayland and libxkbcommon; those of the other three were last counted at d872139, and were the same too.
The projects' own tests were not run again.

These are single runs at 05a65f8 on 16 cores, shared with one scheduler, one cache node and one builder, while the machine's other 16 were overloaded.
No checkout was a repository, so [the preprocessor](ninja-differences.md) had to confirm its conditional headers. Each cell is ninja's seconds / Quarry's.

| | libgit2 | GLib | systemd |
| --- | --- | --- | --- |
| cold | 6.2 / 14.5 | 15.4 / 31.3 | 22.1 / 51.9 |
| a second checkout | 13.3 | 3.6 | 8.4 |
| nothing changed | 0.06 to 0.07 | 0.24 to 0.40 | 0.59 to 0.70 |

Cold, that is 2.0 to 2.3 times ninja's, against 2.0 to 2.7 before. The machine was not the same, so no cost in seconds is shown or ruled out,
though systemd's second checkout took 8.4 s where it had taken 5.4 s.

## After the third search

At b313a80, every compile of all seven ran on the cluster, and the edges on each side and a second checkout's hits were those of the first table. So the rule cost no further hit.
Whole checkouts had ninja's bytes and modes cold, unchanged, after one edit and in a second checkout, leaving out Python's caches. Cap'n Proto's edited file was `src/capnp/serialize-text.c++`.
The exception was the first copy of systemd, which Meson regenerated [for nothing](ninja-differences.md). It differed in 13 files, of which those looked at were Meson's own.

Quarry also took over each directory that ninja had built, and none failed. For GLib, Wayland, libxkbcommon and LAPACK it ran the generator again, so five to eight of the generator's files differed.

What is missing:

- Seconds. The machine had ten to twenty runnable processes for each core, so the times say nothing, and the cost of preprocessing more sources outside a repository is not measured.
- A run on the commits after b313a80, and the projects' own tests.
- Optional libraries. Only what each project needs in order to configure was unpacked, with gfortran and bison, in a directory outside `/usr`. The counts of edges are as before.

## On an idle machine

Commit f79b832; 32 EPYC cores; on disk; one builder of 32 slots, with three schedulers and three cache nodes on the same cores.
Each cell is ninja's seconds / Quarry's seconds (executions).

| | libgit2 | GLib | systemd | LAPACK |
| --- | --- | --- | --- | --- |
| cold | 6.0 / 17.0 (632) | 14.8 / 32.9 (1,431) | 20.1 / 49.1 (2,084) | 11.6 / 50.7 (3,437) |
| a second checkout | 5.6 / 13.8 (564) | 13.9 / 4.0 (146) | 16.5 / 7.3 (206) | 11.7 / 46.8 (3,437) |
| nothing changed | 0.03 / 0.20, 0.23 | 0.05 / 0.30, 0.29 | 0.11 / 1.22, 1.22 | 0.09 / 13.4, 5.2 |
| one source edited | 0.48, 0.51 / 1.44, 1.38 (6) | 1.67, 1.62 / 3.66, 4.01 (204) | 0.29, 0.25 / 1.70, 1.81 (2) | the run's time ran out |
| a comment edited | 0.49 / 0.62, 0.61 (1) | 1.85, 1.80 / 2.44, 2.43 (1) | 0.24, 0.26 / 1.70, 1.65 (1) | |
| an unrelated file | 0.03 / 0.25, 0.24 (0) | 0.05 / 0.50, 0.44 (0) | 0.12 / 1.60, 1.54 (0) | |

LAPACK's column is from before 749d08f, which spares an unchanged dyndep project its second round.

## More builder machines

libgit2, cold, at 8f4c5d8, on virtual machines of 4 cores that are 2 ms apart, with 3 schedulers and 3 cache nodes of their own. Two runs each.

| builders | ninja on one such machine | 2 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- | --- |
| seconds | 36; 36 | 33.1; 34.3 | 17.6; 18.3 | 10.5; 10.8 | 10.0 with empty caches; 7.3 |

That fits 3 s, about the critical path, plus 60 s divided by the builders. So it scales, but it takes two machines to match ninja on one.

## Why the aims are missed

- **Cold: 2.2 to 4.4 times.** The processors are busy: about 7% idle and over 30% in the kernel, and 64 slots gave 12.7 s against 13.5 s. In a profile of libgit2, the tracer's
  processes take 16% of the samples, switches inside the compiler 8%, and the builder, caches and schedulers 4%. That explains about 1.4 times. The rest is not explained.
  Colder processor caches and the second run of the preprocessor that looks for `__FILE__` are suspects, and neither was measured. Small compiles suffer most.
- **A second checkout.** libgit2 passes `__FILE__` to its allocator, and CMake makes that absolute, so most of its objects must hold the path. In GLib, 130 of the 136 edges that
  run again are custom commands. They run only because nothing shows that a script ignores its path. Fortran is not among the portable tools, and CMake's preprocessed sources name their path.
- **One edit under Meson.** Ninja links GLib's programs again only when the library's symbol list changes. The linker reads the library itself, so Quarry links all 200.
- **systemd, unchanged.** Two edges run on the user's machine every time: the version stamp (0.11 s), and one that looks at `/etc/systemd` (0.64 s). Ninja runs only the first.

## What the projects found

GLib's compiles look for `gio/gio/gio.h`, and a later edge links the program `gio/gio`. That program was logged as a dependency of its own objects,
and real ninja then stopped with a cycle. `program_named_like_a_directory` is the test.

## Other runs

These shared the machine with other work, and ran in tmpfs. The first five rows are from the first working driver, which still let `realpath` by untraced.

| project | load | cold | second checkout | unchanged | edit | comment | unrelated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Wayland | 7 | 2.18 / 2.53 | 2.14 / 0.34 (9) | 0.01 / 0.06 | 0.49 / 0.83 (25) | 0.45 / 0.40 (1) | 0.01 / 0.09 |
| libxkbcommon | 9 | 3.00 / 3.78 | 3.43 / 0.68 (5) | 0.01 / 0.11 | 0.67 / 1.06 (36) | 0.75 / 0.68 (3) | 0.01 / 0.13 |
| GLib | to 114 | 40.8 / 79.0 | 24.5 / 4.9 (146) | 0.07 / 0.78 | 2.71 / 6.75 (204) | 2.66 / 4.27 (1) | 0.14 / 0.90 |
| systemd | to 114 | 45.6 / 118.1 | 24.9 / 8.0 (206) | 0.22 / 2.85 | 0.49 / 3.68 (2) | 0.41 / 3.24 (1) | 0.17 / 2.67 |
| libgit2; LAPACK | to 114 | 18.1 / 73.7; 36.7 / 126.6 | | | | | |

Cold builds by `quarry ninja` alone at f79b832, under varying load: libgit2 12.4, 13.4 and 27.1 s, GLib 28.4 s, systemd 66.6 s, LAPACK 58.0 s, Cap'n Proto 29.5 s,
Wayland 2.3 s and libxkbcommon 3.8 s. At c29ff1f: Cap'n Proto 31.9 s and GLib 34.8 s.

With the first driver, libgit2 took 33, 18, 11 and 7 to 10 s on 2, 4, 8 and 16 builders of 4 cores.
