# Sealed recipes

## The problem

Every commit is distinct, so every build generates, seals, uploads and loads a recipe of up to 40,000 steps, of which a
handful differ from the last commit's. Sealing is on each build's critical path, 200 builds may do it at once, and a client
with 40,000 listed steps has 0.2 to 0.36 s for everything.

All figures are from a 32-core AMD EPYC machine that other jobs were using (load average 3 to 34), so trust the ratios more
than the times. The recipe is `monorepo(40_000)` in `internal/recipe/seal/bench_test.go`: 9.6 MB of JSON, 39,200 sources.

## Pages, not one table

The first plan was one flat table. Its bytes are new in every build, so each build would upload, fetch and keep all of it:
7.6 MB sealed and 24 MB decoded, or 4.8 GB for 200 builds. The options:

| Form | One added step changes | Verdict |
| --- | --- | --- |
| One table | everything | too much to move and keep |
| Pages of fixed length, or references by index | every later page | little better |
| A blob for each step | one blob and a root of 40,000 digests | 40,000 blobs to fetch when cold |
| Pages cut by the hash of the name, references by name | one or two pages and the root | chosen |

The first and the last were built, and [compared on a cluster](recipe-storage.md); the others were ruled out by counting. A test edits one step and adds another in 5,000, and
requires that at most three pages change. The price is that a reader has to find steps by name.

The cut depends on names alone, so an edit never moves it. A run of more than 256 KiB is split further by weight, which can
move cuts only inside that run, and gives a step with 40,000 inputs a page of its own. Recipes of up to 256 steps are not cut
by hash, and the first page is inside the root, so a small generated recipe is one fetch.

Decoding all pages takes 24 ms on one core and 4,100 allocations, about six a page.

## The tokenizer

`jsontext` was the first choice, and was measured alone, building nothing:

| Reading every token | Time | Allocations |
| --- | --- | --- |
| `jsontext`, no check for repeated keys, no strings taken | 25 ms | 8 |
| `jsontext`, with the check | 59 ms | 40,000 |
| `jsontext`, with the check, and `Token.String` | 106 to 113 ms | 832,000 |
| Our lexer, with the check and the strings | 40 to 49 ms | 24 |

Our lexer is no faster at scanning. It wins because a string is a slice of the file, and because it can start in the middle
of an object. `jsontext.ReadValue` with our own unquoting and key check might match it on one core; that was not measured.
The fuzz test requires that `encoding/json` accepts all that we accept, and that its respelling seals to the same digest.

## Parsing in shares

I guessed that a hand-written parser would take 15 ms. It took 75 ms on one core, with checks and interning, and the profile
was flat: the largest item was the map of references, at about a third. Sealing as a whole took 144 ms on 32 cores, against
193 ms on one.

So up to 16 parsers start at once, each at a place where a regular expression guesses that a step begins. A share is used only if
the parser before it ends exactly there, so a wrong guess costs only time. The fuzz test compares 2, 3 and 7 shares with one.

| Without reading sources | One core | 32 cores |
| --- | --- | --- |
| Parse | 75 ms | 17 ms |
| Seal, 40,000 steps | 186 ms | 76 to 107 ms |
| Seal, 500,000 steps | | 0.8 to 1.1 s |

Parallelism is not free. A profile on 32 cores showed 380 ms of CPU for each seal, twice that on one. A seal allocates 75 MB,
and `GOGC=400` took one pair of runs from 107 to 73 ms. What is left in series is sorting the names (22 ms) beside linking
(20 ms), and both run while the sources are hashed. [Later work](sealing-again.md) cut these figures.

## Hashing sources

40,000 files of 1,000 bytes in 800 directories, in the page cache (`BenchmarkScan`):

| Readers | Named one by one | As one directory |
| --- | --- | --- |
| 1 | 436 ms | 475 ms |
| 4 | 138 ms | 148 ms |
| 8 | 98 ms | 107 ms |
| 16 | 77 ms | 91 ms |
| 32 | 83 ms | 157 ms |

Hence 16. With 16, `open` and `close` take 72% of the readers' time and SHA-256 takes 4%, so a faster hash would gain nothing.
Not opening unchanged files at all, with a cache of `stat` results, is the next step.

## Readings of the format that had to be chosen

- **A recipe among a generator's inputs is known by its bytes.** A step's identity covers its merged tree, where a recipe is a
  file. If sealing also used the route by which the file came, one identity could have two results.
- **So sealed bytes can be forged**, and uploading a root vouches for all below it. `Sealer.Verify` first walks that closure
  in the cache.
- **`null` is an absent field**, since Go and Python generators write it for what they leave unset.
- **`.` and `..` are not output names**, since `-o DIR` writes `DIR/NAME`.
