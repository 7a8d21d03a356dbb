# Successors for steps that do not repeat

A step with a time in its output failed as `nondeterministic` for good once that output had aged out. A quarantine already gives a step a successor and changes no entry, but it takes an admin, and counts only for later builds.

| option | why not |
| --- | --- |
| Each build notes which entries it passes over. | Every build finds every lost generation again, at a miss and a new start for each. |
| An entry is void once its successor has one. | A second look-up for each hit, and it does not cover a workspace step that matched another identity's entry. |
| An ordinary rule of quarantine for each loss. | Each hit walks all later rules, and there would be thousands. |
| Changing the identity within a running evaluation. | Steps that took the old output would have to be found and undone. |
| **A lapse: a rule that is found in a map, and a new evaluation.** | Chosen. |

An evaluation goes by one quarantine from start to end, so it cannot mix two runs. It ends at a proved loss, the ledger records the lapse and its place in the build's record, and another begins.
Running steps go on meanwhile. `steps` goes by the same place, and so lists what the build used.

The entry itself says that its step is unreproducible. So checks, audits and the ledger need no command, and a new leader needs no memory, to know that another result is no conflict.

A lapse changes what everyone gets, so it takes proof. Other reruns may presume a loss while nodes are silent; this waits. If they stay so, it fails with `cache_unavailable`, unless they are one failure domain and the others have [only restarted](bugs/lapse-beside-a-restart.md).

One thing was missed at first. A workspace step's observations age out with its outputs, so the next build found no match, and ran. That brought the observations back, and with them the match to the lost entry, which cost one more run.
A new entry is now filed after any that may lapse.

## What it costs

Each scheduler holds every lapsed identity in memory, and none is ever dropped. That is unmeasured; a map's row should be about 150 bytes.
After a lapse, workspace steps are identified anew once, as after any edit. A `--check` that meets a lapse repeats its reruns.
