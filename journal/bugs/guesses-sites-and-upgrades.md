# Faults found by trying speculation, a site's cache and an upgrade

## A guess failed a build

A step that needs 1.5 s of processor time had a `timeout` of 10 s, beside four busy steps on three cores. Without `speculate` it passed. With it, the build joined the guessed run, which kept its niceness of 15, starved, and failed the build as `timeout`.

**Fix.** A guessed run's failure counts for nothing, so a joined one runs again as any step. A step that truly fails may so run twice. Lowering the niceness at the join would save the lost time too, but must reach every process of a running step. So a joined guess is still slow on full processors.

**Test.** `TestAJoinedGuessThatFailsRunsAgainAsAnyStep`.

## A real step was killed for the memory that guesses held

On a builder of 600 MiB, two wrong guesses held 220 MiB each. Another build's step then took 350 MiB, and was killed, since it was furthest beyond its share. It ran twice, and took 11.6 s in place of 7.

**Cause.** The leader stopped guesses for slots and for memory that is set aside. Only the builder sees the rest, and it could not tell a guess from any other step.

**Fix.** A lease says that it is guessed, and such runs end first in a crowd. One that a build has joined meanwhile ends too, and runs again.
Ending them one at a time would keep more, but each takes a look of 100 ms, during which a greedy step would grow unchecked.

**Test.** `TestAGuessedStepGivesUpItsMemoryToARealOne`.

## The runbook's upgrade never ended beside a gateway

Its script left gateways out, and an old one holds the protocol back. So the script succeeded, and the new features stayed off. It now upgrades them, by a unit that the release lacked. `TestTheRunbooksUpgradeAsWritten` has a gateway.

## `join --replace` dropped a user's `site_cache`

It wrote a user's file anew, so that office's reads crossed the slow link again without a word. It now edits the old file, as it does a node's. `TestAUsersSiteCacheOutlastsTheCredential` covers `renew` too.

## What held

Each output was compared with one worked out apart from Quarry.

| tried | faults | builds |
| --- | --- | --- |
| Three nested generators with `speculate`; files added, removed, swapped and made equal | killed leaders, builders and a cache node | 328, and 50 cancelled |
| Five users' near-equal recipes of 3,000 steps | four killed leaders | 1,026 |
| 1,500 steps under `--retention 5s` | cache nodes killed, wiped and paused | 382 |
| Two upgrades, one with every node taken back | killed leaders; old members down or paused | 764 |

A paused gateway costs each new reader 5 s, and one in mid-transfer 15 s. The dashboard's slot time by user leaves guessed steps out.
