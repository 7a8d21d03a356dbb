# Fetch steps

**The problem.** No step has a network, so dependencies took a script, `quarry put`, and digests pasted into recipes. After a change of a lock file, the build passed with the old ones.

**The choice.** A fetch is an ordinary step to the evaluator, the ledger and the cache. Only three places know of it: its identity leaves out the URLs, a builder downloads in place of starting a process, and the dispatcher keeps its failures apart.

## The identity

It covers the hash, and the builders' stamp. It leaves out their system, so a fetch roams between pools as a step with its own image does.

I first meant to leave out the stamp too. But the dispatcher joins wants by identity, and a task must be able to run in the pool of each build that waits for it. That holds for roaming only within one stamp. The stamp also lets a later release void a module that this one unpacked wrongly. The cost is one more download when every other step runs again anyway.

`platform` is refused, since it is part of a step's route, and equal identities must have one route.

## Failures

One identity may come with many lists of URLs, and a dead mirror in one branch must not fail another.

| option | why not |
| --- | --- |
| A task for each list | Two builds would download one file at once, and each lease's token would need the list. |
| An identity for each list, filed in a family as workspace steps are | `steps` and the trace would show several identities for one file. |
| **One task, and a failure that says which command it tried** | Chosen. The builds that gave that command fail, and the task runs again with another's. |

The report carries the command's digest, so this holds for a lease that a new leader has adopted. The digest covers the timeout too, so an impatient build cannot fail a patient one.

At first a build waited until the other's URLs had failed. A tester measured 123 s behind a server that stalled. Now its own URLs are tried beside the others after 5 s, and the first success ends both runs. [One build with two lists](bugs/two-lists-in-one-build.md) tries them in turn.

## The prefixes

The list is a fact of the ledger, and each lease of a fetch carries it. So builders keep no copy that could be stale, and a build that is accepted after a change gets the new list.

The check is in the HTTP client's transport, through which redirects pass too. The credential is added there, to a copy of the request. Go's client would otherwise forward `Authorization` to other paths of the host, and to its subdomains.

## Sparing a mirror

A limit in each builder would let 400 builders send 400 times as many requests, and a waiting fetch would hold a slot. So the dispatcher holds fetches back, before they queue for a slot. The limit of 16 is a guess, near what npm uses for one machine.

## Lock files

| tool | what `quarry vendor` gives | why |
| --- | --- | --- |
| npm | Its cache, by a step that only merges | npm looks a tarball up by its hash before it reads any index, but only if the lock file has its URL. For one that has none, the generator also writes the index and a short answer of the registry. Writing `node_modules` would imitate npm's links, bins and scripts. |
| Cargo | A directory for each crate, unpacked by `tar` | A local registry would need an index, which the lock file cannot give. |
| Go | A copy of every package of each required module, with `modules.txt` | The real `go mod vendor` reads the project's sources, so each edit would run it again. A merge would not do, since `modules.txt` needs each module's packages and its version of the language. |

## Real projects

- **npm.** vscode-json-languageservice 6.0.0-next.5 was refused by name for its one git dependency. Without that, its 18 packages were fetched, and `tsc` 6.0 wrote the same 126 files as after `npm ci` on the desk.
- **Cargo.** hexyl 0.8.0 built from 31 crates with `cargo build --frozen`, and printed what the desk's build did. The crates were Debian's sources, packed again and served on loopback, so the lock file was made for them. Neither crates.io nor a lock file with its checksums was tried.
