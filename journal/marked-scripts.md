# Scripts as the tests of open bugs

**The problem.** Testers of 0.10 left about a hundred scripts, each of which shows a bug on the real program. The known issues listed none of those bugs, since each line needs a marked test, and a Go test for each would take about as long as its fix.

| option | why, or why not |
| --- | --- |
| A Go test for each | Most need networks of their own, small disks or several cells. That work is better spent with the fix, when the cause is certain. |
| Lines with no test | Nothing would say when one becomes untrue. |
| **The scripts themselves, under `testkit.KnownBug`** | Chosen. `test/known` runs those of the bugs that are open, and each goes with its fix. |

**What it costs.** Each takes 3 to 150 s, mostly asleep. Four run at once, so the package takes about twelve minutes, beside the others. It needs root.

**Many depend on an order of events.** One pass therefore proves nothing. A script runs up to four times until it shows its symptom, and its bug counts as gone only if all four pass. One that cannot judge on a machine is skipped, with its reason.

That was not enough. The script of a division passed four times on CI's machine, with its bug still there, and so failed CI. No number of passes proves that its bug is gone, so it is then skipped, and whoever mends the bug removes it by hand. Any other failure of it still fails. Seven other scripts that race had this exception for a while. A second reader called it weaker, and they showed their bugs in each run, so they lost it.

**Four fill a machine,** and judge by times: two overloads, the refusal of large builds of hits, and the slow readers of a cache node. Beside the rest of the suite they would disturb it, and prove nothing. They run only with `QUARRY_QUIET_MACHINE=1`.
