# A floor under the builders' behaviour

**The problem.** Raising `step.Behaviour` gives new builders new identities. But a builder of the last release may work on after an upgrade, and with only such builders up, builds must run without the entries that it may have recorded wrongly. That release cannot be changed.

| option | outcome |
| --- | --- |
| Refuse old builders | Builds would fail for an upgrade. |
| Salt the old image | An old builder checks a lease's image and identity against its own. |
| Void every entry at the rise | Simple, but all steps would run twice for each release, and `--canary` would be of no use. |
| Note the behaviour in each entry | Entries from before the rise can have no new field. |
| **A floor in the quarantine** | Chosen. Old builders already take a successor's identity. |

The fact that raises the protocol lays the floor: a behaviour, and a place in the ledger. An entry does not say which behaviour made it, but whoever looks it up has the image, and `Quarantine.Bars` takes both.
Those who cannot say, an old gateway or `quarry ninja` asking about its records, count as outdated, which costs them a run or a look-up.

A platform prefers any builder at the floor to all below it. When it must fall back, the floor is laid again, so what old builders recorded during an earlier fall is void too.
A finished build keeps the floor that it had, so its answers stay. An unfinished one with an outdated image is evaluated anew.

**Limits.** While only old builders can run a step, it runs with their flaws, and builds share that result. A step that only an old builder is large enough for moves its build there, which does not lay the floor again.
