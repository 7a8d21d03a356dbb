# The recorded check under partitions

## The problem

`tools/chaos` passed at f08a7e6, and that version lost accepted builds when a disk was emptied inside a partition. The judge was not at fault: given such a run, it
reports the loss. The faults were too tame, in three ways.

- On one machine there were no partitions. A pause stood in for one, and a paused node cannot lead a second group.
- Each round waited until all nodes were synced, so no fault met the recovery from another.
- No fault lasted over 9 s, and the forks came from timeouts that were longer.

## Making partitions

These were weighed by reasoning.

| option | why not |
| --- | --- |
| A proxy before each node | It needs no root. But it ends TCP itself, so a cut is not silent, and members learn each other's addresses from the ledger. |
| Rules on the machine's loopback, by port | Callers have no fixed port, and a crash would leave the rules behind. |
| A namespace for each host, routed through a hub that drops packets | Chosen. The nodes run unchanged, one transaction moves a cut, and all ends with the process. |

Slow links were first written with netem, which the kernel at hand lacks. They are now a token bucket, whose queue gives the delay, and nftables draws the losses.

## Staying within the bounds

A check that passes the bounds must excuse failures, and then hides real ones. So one type, `bounds`, hands out victims. It counts a node as lost from the harm to its
disk until a status that is newer than its restart shows it synced. Cuts, kills and pauses are not counted, since the promises of safety allow any number.
A farm failure is excused only after a minute of such faults, and the count of those is printed.

The final questions are now put to a cluster that lacks a minority of its schedulers and a cache node. Before, they were put to a whole one, where a single copy would have passed.
