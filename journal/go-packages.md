# A step for each Go package

**Problem.** A Go program was one step, which compiled the standard library again after each edit: 157 s of CPU against 3 s on the desk.
The program must also have the bytes of `go build`, and those include a build ID that is a hash over every package.

## Options

| option | why not |
| --- | --- |
| Each step runs `go build` for one package, with a cache made of its imports | go hashes the sources of all that lies below, so an edit runs every package above it again, and each loads its whole graph. |
| Our own rules for flags, as in rules_go | They drift from go with each release, and give other bytes. |
| Replay `go build -n`, and let a real `go build -toolexec` make the last link | It starts a process, and hashes an archive, for every package at every link. |
| `go mod vendor` as the source of modules | A program that is built from `vendor` has no hashes of its modules, so its bytes differ. The generator lays out a module cache. |
| **Replay `go build -n`, with the text that `GODEBUG=gocachehash=1` prints** | Chosen. |

These were weighed on paper, and only the last was built.

go prints each piece that it hashes for an action, and then the hash. The generator checks that the one gives the other, and that the command carries that hash. It leaves gaps for files and archives, which the step fills.
So a step computes the same ID as go, and a release of Go that prints something else fails by name.
Two things are written anew, because recent releases of Go ship no program for them: appending to an archive, and the last part of a build ID.

An archive leaves its step with the hash of its action blanked, since importers use only the hash of its content. An edit of a comment then stops at that package.
The hash of the action is a second output. With it, a step can fill a real cache for go, which is how packages with cgo are built. Their script is not exact, since `-n` does not run the probes of the C compiler.

## Keeping the generator a hit

`go list` opens every source, so a generator that ran it on the project would run after each edit. It runs on an outline instead: each file up to its last import, with the signatures of its tests.
The outline is made by up to 64 steps, so an edit parses one sixty-fourth of the project.

## Tests

Tests are planned without `-trimpath`. With it they would share all compiles with the programs, but a test that finds its files by `runtime.Caller` would fail where `go test` passes.
A test is linked and run in one step, so that no test program is stored. Vet is replayed too, since `go test` fails for it.

The tests are planned by a second run of the generator. With one run for both, a build of a program in a made-up module of 600 packages with tests waited 10 s for the generator, and 100 ms to seal its recipe after each edit.
With two, and with plain string functions in place of regular expressions for go's hashes, those were 1.9 s and 8 ms. The two changes were not timed apart, and the machine was busy.

## Real projects

Quarry itself (1,015 steps), fzf 0.65.2 and Alertmanager 0.28.1 gave the bytes of go. So did small programs with `-race`, `-buildmode=pie`, a profile, `GOEXPERIMENT`, and for other systems.
The packages of fzf and Alertmanager had the verdicts of `go test`, with the same four failures.

Of Quarry's own tests, those of 23 packages ran as steps, chosen by a pattern: `sandbox`, `content`, `step`, `wire`, `filetree`, `git`, `gobuild`, `test/manual` and others that need no cluster.
All but `sandbox` passed, as with `go test`, though one test of `filetree` skipped for the file system of `/tmp`. The failures of `sandbox` were for namespaces, which a step cannot create, and two for `/var/tmp`, which it does not have.

[The figures](../docs/performance.md#go) meet the aim for an edit, and miss that for a cold build, which is 1.2 times the CPU of go. Of the 80 s that are too many, about 17 s are the start of `quarry` in each step, at 23 ms.
A new import costs 8 s more than with go, since both generators run, one after the other.

## Where a cold build's CPU goes

A profile of Alertmanager on three cores, with one scheduler and one cache node, gave 127 s to the compiler and about 10 s to go's other tools. `quarry` took 23 s inside the steps, of which 18 ms in each of 750 are its start. The builder took 22 s, and the other nodes 7 s.
On 32 cores, with three nodes of each kind, the builder took 38 s, the cache nodes 17 s and the schedulers 8 s. go needs 142 s in all, so the nodes alone are past the aim of 1.2. They also fetch and unpack the modules, which go already has in that comparison.

The steps now start `quarry` with one thread and a larger first heap, and give the compiler and vet four threads, so that their collectors do not run on every idle core. The two changes were not timed apart.
In three pairs of runs, the cold build took 400 and 340, 297 and 216, and 252 and 246 s of CPU, before and after. The host was so unsteady that go itself took 328, 223 and 142 s, so the size of that gain is not known.

What is left to try is a small program of its own for the steps, and unpacking each module once, where the hash and the extraction now each inflate it.

## Single tests

`quarry test` adds its choice to the command of the generator, which then plans only the chosen packages. A step for each test function would link its package's program again each time, and run `TestMain` as often.
The report is made from the frames that `-test.v=test2json` prints, since recent releases of Go ship no `test2json`, and a parser of plain `-v` takes a test's own output for verdicts. The output `tests` does not use that flag, which a test can notice, so the two share their compiles but not their runs.

## What was wrong at first

- A link got only archives. With `#cgo LDFLAGS: -L${SRCDIR}/lib -lz`, the linker then took the zlib of the system without a word. Every link now sees the whole project, as a workspace step.
- Vet did not run on packages with cgo, so a misuse of their `Printf` wrappers passed. It now reads the files that `go list -compiled` gives. Leaving such tests to `go test` would vet all their imports again in each step.
- The gap for a build ID was spelled `$BUILDID`, which a flag of the user could hold. It is now a NUL.
- `go list -e` does not report every error that `go build` does. One such package failed the generator, and so every output. A package for which go prints no commands is now left to go.
