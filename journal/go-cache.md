# Go's build cache

The `go` command can hand its build cache to another program. It compiles on the user's machine, so a result is only that machine's word. It must never become an entry of the trace, and few may write one.

| question | chosen | rejected |
| --- | --- | --- |
| Where is the index from action to output? | In a gateway's memory, behind a service that nothing else reads. Clients take the first gateway that is up. The bytes go straight to the cache nodes. | Facts in the ledger: every package would cost a commit, and a stored format, for data that Go can make again. Files on the gateway: a format, a sweep and a bound, to save one CI run after a restart. The action cache under a reserved instance name: one wrong flag would give Bazel a client's results. |
| Who writes? | Admins, and a new role, `ci`, which is otherwise a user's. | Admins alone: CI would get the right to change the cluster. A list of names on each gateway, which would drift. |
| A writer was bad | An entry names its writer's credential, and is void once that is revoked. | A purge command. |
| What does the local cache hold? | This machine's own actions, and only the bytes of others'. | Others' actions too. That saves a round trip for each, but a revoked result would live on, a writer would share it again as its own, and its new time would undo `go clean -testcache`. |
| The gateway has forgotten | A writer offers its local hits too, at one call each. | Sharing only what was just compiled: a warm runner would never share the standard library again. |
| The cluster is in trouble | After the first error, or 10 s for one question, one warning, and that command goes on alone. | The usual 60 s, which is longer than most Go builds. |

Behind a load balancer, each gateway has its own index, and fills as writers come through it.

## What is shared

The protocol gives a key and bytes, and does not say what they are. So the program shares only bytes that it recognises, and whose key covers all their inputs.

| result | what Go's key leaves out | shared |
| --- | --- | --- |
| A package that only Go's compiler made | [What a `-toolexec` does](bugs/go-shares-a-tools-build.md). It has the hashes of the imported packages, so it follows one with cgo too. | Yes, unless the compiler printed something, which has a key of its own, or [a source changed meanwhile](bugs/go-shares-an-edit.md) |
| A package with assembly | Included files in other directories | Only of the standard library, where they are [in the toolchain's digest](bugs/go-mixes-assembly-headers.md) |
| A package with cgo or SWIG | Headers in other directories, and libraries | No |
| A test's result | What child processes and `TestMain` read, files outside the module, and the bytes of all other files | No |
| The module index | The files' bytes | No |
| Results of `vet`, and generated sources | They cannot be told from those of cgo | No |

The rest goes into Go's own cache. In ours, `go clean -cache` did not reach it, though that is Go's remedy after a change of a C library.
Keeping it for one command only was rejected: every build would compile `net` again. So was a digest of the C toolchain in the key, which misses the module's own headers.

## With the real `go`

These figures are from when test results were shared too. Go 1.26 tested a package that imports `net/http`, on three busy cores that also held the cluster. One run each.

| | seconds |
| --- | --- |
| Nothing cached, sharing | 27.9 |
| Again | 0.55 |
| An empty local cache | 1.1 |
| Again | 0.49 |
| An empty local cache, with one cache node dead | 1.3 |
| The gateway is paused | 10.3, with a warning |

A test program that was linked from fetched archives had the same bytes as the writer's.

## A damaged local copy

The local cache checked only a file's size, as Go's own does. That was too little here: after a constant in a writer's copy of one package was overwritten, the writer compiled a second package against it and shared that. A fresh machine then built a wrong program.
Each local hit is now hashed, and a damaged one is a miss. The test is `TestGoUsesNoDamagedLocalCopy`.
