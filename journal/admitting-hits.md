# Admitting builds that need no slot

## The problem

Under overload, fully cached builds waited 40 s at the median. And a client that obeyed its retry-after lost each place to newcomers.

## Options

| option | |
| --- | --- |
| Remember the recipes that have been built. | Misses a new recipe whose steps are all hits, such as one output of a built one. |
| Accept every build, and hold its steps back. | That is no refusal: the line grows without bound. |
| **Evaluate it before refusing.** | Built. |

It is the evaluation that `quarry steps` uses, which records nothing. It runs only when slots are the one reason to refuse, and stops at the first miss, which in a monorepo is configure.
A hit whose bytes have been collected passes, and then needs a slot after all.

## The line

A refused build keeps a ticket, under its id, until twice its retry-after has passed. The time since its first refusal comes off its expected wait, up to 8 s, and each user ahead of it adds one turn.
At `max_builds`, a free place is held for those ahead. Clients say whether they will return, so that `--no-retry` holds no place empty. Those that were refused within half a second count as equal: in strict order, a crowd would enter at one build for each retry-after.
A build that was last refused for slots holds no such place. At first it did, and those tickets refused a build that was all hits with 14 of 25 builds unfinished.
