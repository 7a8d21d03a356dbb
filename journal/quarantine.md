# Leaving a bad entry behind

## The problem

The trace is write-once. A builder with bad memory can record a wrong result, and every later build takes it. A step that cannot repeat its
bytes fails for ever once they are collected. Any way out must leave entries alone, and must not change `quarry steps` of an earlier build, which is
not stored but evaluated again. And a hit is a comparison of pointers, about 0.4 µs, which a table look-up would be a visible part of.

## What we chose

- **A rule is a fact, and a build goes by the rules from before its acceptance.** A step whose entry a rule covers takes the hash of its
  identity, and so on. The lease carries the number of hashes, so the builder still checks the identity.
- **A rule covers only entries from before it.** A standing ban on a builder was the obvious reading of "by builder". But if that builder is
  still up, the successor's entry is covered too, and a build never ends. With the bound, all that a build must avoid is in the trace before
  it begins. Only look-ups meet such entries, never a run's answer, and a rule's count never changes.
- **A page's memory is tagged with the rules under which it was made**, as one pointer. The first design tried the rules on each hit, and kept
  with each resolution the index from which its generation holds. That has a cost for each hit, and a rule that was applied and then lost with a disk would have
  outlived itself in memory. The price of the tag is one evaluation without that memory after each new rule, and whenever a listing of an older build comes between.
- **The index of observations has the same chain.** While a key's entry is in quarantine, the next result is filed under the key's hash. Overwriting the row would
  have changed the listing of a cancelled build, which searches the index as of its end. A new family would have thrown away every good entry of that command.

We rejected by reasoning a salt for the whole platform, which rebuilds everything, and a fact for each covered entry, which makes a builder's week into millions of facts.

| 40,000 hits, five alternating runs on a shared 32-core machine at a load of about 30 | ms |
| --- | --- |
| `BenchmarkAllHits` before | 17.0 to 21.2 |
| after, with no rule | 14.2 to 18.2 |
| `BenchmarkAllHitsUnder100Rules`, a fifth of the steps superseded | 13.9 to 18.6 |

We take the apparent gain for noise. A step that is not remembered tries each rule that is newer than its entry, so thousands of rules would slow a cold scheduler. That is not measured.

The property test adds rules while builds overlap, and lists each build twice. It failed on 7 of 100 seeds for a reason older than quarantine: of two steps with one identity,
the listing named the one that it reached first, which depended on what was in memory. It now names the lesser.

## Audits

An audit is a task that no build can join. Sharing the key of `--check`'s reruns would have saved a rare run, but then stopping an audit could fail a build.
A lowest-priority user would not do either: running steps are not pre-empted, so a ten-minute audit would hold a slot that a build wants. Audits are stopped
in the same flush that leaves a step waiting, which then waits for one kill and one report. They avoid the entry's builder, since a broken one may agree with itself.

No build holds an audit's inputs, and in 5 of 500 collecting storms one started after they were collected. An audit now expires four periods after its build,
waiting or running, and 1,500 storms pass with the checker's exemption for audits gone. Dropping all audits at each new period is simpler, but would end any that takes
longer than a seventh of the retention time. Waiting for the horizon leaves no margin for a lease that is on its way. Neither was built.

A conflict quarantines nothing by itself. Two results do not say which is wrong, and for a step that is not reproducible each audit would make its dependents rebuild.

## Backup

- **Rows from a snapshot, not a checkpoint of the store.** A checkpoint has the log, the vote and the members in it, and ties the file to Pebble's format.
  Rows are picked by a list of what to keep, so a new kind of key that belongs to one cluster stays behind unless somebody adds it.
- **A restore is offline**, and looks like a ledger whose log has been trimmed. Sending the rows through Raft would let a half-restored cluster accept builds.
  The log begins in term 2^48, so that it never matches one that a group began from empty.
- **An old cache disk knows too much.** Its witness vouches for a log position past the backup, and its lists of members and of revoked names are the old cluster's.
  The restore moves them aside. A node could notice another authority by itself, but the released version's disks name none.
- **The calendar is kept.** Old caches may have stamps from later periods than the restored ledger's, which only makes those blobs live longer. The horizon is not on their disks.
  With a retention of 7 s, caches that had run 12 s past the backup served a restored cluster for 10 s more, and nothing was rerun.

One run with 5 million entries, on the same busy machine:

| | |
| --- | --- |
| the file | 457 MB |
| `backup`, with its check | 7.4 s |
| `restore`, with its check | 7.5 s |
| either command's peak memory, which is when it first collects garbage | 270 to 280 MB |
| the scheduler's peak, with its block cache and the scrub that follows a start | from 136 to 515 MB |
| counting a builder's entries; again | 8.0 s; 0.02 s |

## The bounds of audits

- An audit starts once no step of its platform has waited for a second. It stops as soon as one waits, and starts over later.
- It runs at niceness 19, on another builder than the entry's if one is large enough.
- Audits take about an eighth of a platform's slots at most, or run one at a time. They count among `executions`, and a failed one is not reported.
- At most 256 wait from one build, and 1,024 for one platform. A change of leader drops them.
- One leader audits an entry once, until it has audited 131,072 others.
