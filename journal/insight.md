# Explaining builds without storing more of them

## The problem

Engineers ask why a build waits, why a step ran again, where the time went, and what a step printed. The ledger knows almost none of
that: steps are not stored, and a trace entry has two times and is at 126 of its 128 bytes. The answers must not slow a build that
nobody asks about. All figures are from a 32-core machine with a load average of 20 to 40 from other work.

## Timings

| option | why not, or why |
| --- | --- |
| Phases in each trace entry | No room. Queueing is also a property of a build, not of an entry. |
| A blob that the build's result names | The result would wait for an upload. |
| A table of leases beside the dispatcher | It needs its own rules for lost builders, adopted leases and cancelled builds. |
| **A `Run` on the dispatcher's task, handed on with the answer; a blob after the end** | Chosen. It lives and dies with the task. |

While a build runs, the leader appends batches of wants and of answers to two lists. Joining them is left to whoever asks, off the
loop. The dispatcher has no clock, so the router stamps new leases, as it does new entries. A second after the end the spans
go to the cache, and one more fact names the blob. A span that ran stores no name and 8 bytes of its id, since the critical path needs the
build evaluated again anyway.

The cost, by `tools/schedload -builders 100 -builds 4 -duration 10ms` (160,000 steps), as the leader's CPU time a step in three alternating
pairs: 105, 112 and 101 µs before, and 107, 96 and 98 µs after. It is below the noise. The wall times were 4.0 to 5.0 s and 3.8 to 5.4 s, which
shows nothing either way.

The critical path comes from the graph. Guessing it from times, as "the answer just before this want", is ambiguous whenever one
commit answers many steps. A reference passes recipes only before its first path selection, so the walk needs no directories.
A step of a generated recipe also depends on its generator, which no reference of its own says.

The file is in the Trace Event Format. Perfetto's documentation and its JSON importer require the slices of a thread to nest, so
overlapping steps get lanes, and a property test checks the nesting under arbitrary clocks. `trace_processor` has not read the file: no
package of it was at hand.

## The nearest earlier run

An index from names to identities would cost a ledger write a step, and would still not hold the inputs. Evaluating earlier builds costs nothing
until somebody asks. The newest earlier build is often the wrong one, such as another branch, so the search counts differing inputs,
takes the user's own builds first, and stops at one difference.
It goes back through 16 of those with different recipes, and then 16 of anyone's, for at most 2 s each. The leader sends only the two lists of inputs. The client walks the trees, and opens only directories that differ.

## Live logs

A subscription would need state on the builder, renewal after a failover, and a buffer for slow readers. Instead the reader's handler
asks "from offset N" through the builder's stream, ten times a second. The builder keeps nothing about readers. The same offset goes on in the
stored log when the step ends, and at the next leader. The price is up to 0.1 s of delay.

## The list of builds

An index in the ledger would need a migration, and a hand in forgetting and in backups. An index in memory, made on demand and dropped after
five minutes, needs none. With 100,000 builds (`BenchmarkHundredThousandBuilds`), the scan takes 360 ms, a later page of 20 takes 0.2 ms, and a filter that
matches nothing 0.4 ms. The scan is linear, so millions of retained builds would justify the ledger's index.

## With 40,001 steps

Whole commands, one run each, on a local cluster:

| command | time |
| --- | --- |
| `why ID`, with 36,038 steps in line | 27 ms |
| `why ID STEP` | 91 to 158 ms |
| `logs`, finished build and running build | 59 ms, 209 ms |
| `timeline`, all steps ran | 307 ms |
| `timeline -o`, a file of 23 MB | 845 ms |
| `replay`, 400 inputs | 177 ms |

## Which steps ran

A step counts as `ran` if its entry is later in the ledger than the build's acceptance, or if the build is a `--check` that succeeded.
