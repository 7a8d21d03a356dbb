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
