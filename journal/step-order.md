# Which step runs first

## The problem

When a build has more ready steps than slots, a long compile that starts last ends long after the others, and the links wait for it.
Fair shares decide between users and builds. This is the order within one build.

## Options

`load hog --steps 4000 --time-scale 0.1 --builds 2` builds a base, then edits a core header. The rebuild has a critical path of 3.5 s and 4.2 s of work
for each slot. It ran on separate virtual machines, with 32 builders of 8 slots. Seeds 1, 2 and 3; every run passed its gates.

| order | commit | the rebuild | the cold base, with no durations known |
| --- | --- | --- | --- |
| arrival | 0eb57b9 | 7.1, 7.2, 7.6 s | 7.5, 7.4, 7.9 s |
| longest remaining path, with durations kept on the recipe's pages | b0c99e8 | 7.0, 7.2, 7.3 s | 7.2, 7.3, 7.5 s |
| longest remaining path, with durations kept by step name | e96284d | 5.0, 5.2, 5.0 s | |

## A design that did nothing

The first comparison was almost a tie, and it would have been easy to conclude that order does not matter. But 7 s is nearly work plus critical path, which
is the worst that any order can do. `quarry steps` showed why: compiles of 3 s started at 2.8, 3.2 and 3.8 s, and the queue was empty by 4.5 s.

A step's last duration was stored beside it, in the parsed page of its recipe. Pages are addressed by content, and the edit that makes a step run
again makes its page new. So the steps that needed a duration had none, and each counted as one second. No test looked at the estimates.

## The choice

Durations now sit in one fixed table, at a hash of the step's name, with four bytes for each place. Every entry that a build finds or earns writes to it,
so a follower learns them as it rehearses. Two names that collide, or two repositories that use one name, can only make the order worse.

The rebuild went from 1.7 to 1.2 times its floor. A first build gains 1 to 5%, from the depth of the graph alone.
The table is not stored: a scheduler that restarts has no durations until it has evaluated a build.
