# One build tries the URLs of only one fetch of a file

**What happened.** Two steps of one build fetch the same `integrity`, one from a dead URL. If the evaluator comes to that one first, it fails, and the other is never run, even with `--keep-going`. The failure names the step whose URLs were tried. Nothing wrong is recorded.

**Why.** A build makes one want for each identity, and remembers a failure by the identity. So do the cell and the ledger's told failures.

**The fix.** A fetch's failure carries the digest of the command that was tried. The graph starts again when one comes. A step with that command then fails, and one with other URLs goes on to the identity's successor, as it would after a quarantine. A query does the same from the build's failures.

| option | why not |
| --- | --- |
| Remember failures by identity and command | The graph, the shard, the cell, the ledger and the queries each keep them, and one identity would have both failed and succeeded in one build. |
| Sealing gives each fetch the URLs of its twins | It sees one recipe, and twins mostly come from two lock files. |
| Wake only the steps that wait | A waiting step may have given up its node, or be a bit in a group. |

The price is a second identity for that file in such a build, and so one more download by a later one. The graph is walked again for each batch of such failures.
