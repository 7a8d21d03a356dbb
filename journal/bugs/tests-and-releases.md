# Faults found by trying reports, images, pins and events

All are fixed.

| what happened | cause and fix | test |
| --- | --- | --- |
| `put oci:` lost a file, brought back a removed directory, or refused the image. | A layer may replace a directory and also have a whiteout for each of its files. Their paths were followed like any other, through the layer's own new link. A whiteout now seeks only what lower layers have. | `TestLayersAreAppliedInOrder` |
| A hard link to a device refused the image. | Devices were dropped at once, and are now dropped at the end. | the same |
| One socket in a report's directory lost all of the report. | Reports were gathered as strictly as outputs. A crashed test is just the one that leaves sockets. | `TestAPipeInAReportCostsNoOtherFile` |
| A step that failed as `nondeterministic` had no reports. | The leader makes that failure, and left them out. | `TestARerunThatDiffersHasItsReports` |
| Repeating `pin` succeeded with the content gone, and said `lost` after it was back. | It answered from the last renewal, which may be days old. It now renews. | `TestARepeatedPinLooksAtTheContent` |
| `--cancel-on-exit` printed `accepted`, and wrote no reports. | It left by the path of an interrupt that does not know the result. | `TestACancelledJobGetsItsResultAndItsReports` |
| `--events /dev/stdout` emptied a job's log. | Opening that name opens the file anew. | `TestEventsOnStandardOutputLeaveTheJobsLog` |
| `chaos` said that a build never ended. | A fault submitted it, and nobody asked until it was forgotten. It is now waited for. The judge is unchanged. | `TestABuildThatAFaultOffersIsWaitedFor` |

The simulator's checker had come to take two things on the product's word: that an entry is unreproducible, which excuses its conflicts, and a lease's generation, which lets any step have another identity. It now takes both from the commands that it has seen start.

## What held

With a retention time of 6 s, on disks and on MinIO, pinned content and pinned builds, one of them failed, outlasted 25 s with two of three cache nodes dead, the loss of each cache disk in turn, and a restore.
Three builds at once agreed on each successor of unreproducible steps, generators and workspace steps. Events and reports were whole after a failover.
With 3,000 pins and a retention time of 8 s, none was lost, and other content went after 28 s (one run, on three busy cores). Renewals run one at a time, so a pass over all pins can delay collection by its own length.
