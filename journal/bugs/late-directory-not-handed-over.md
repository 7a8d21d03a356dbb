# Pinned content in a late directory stayed on one disk

**How it showed.** A cache directory older than the backup was restored into a cluster that had run for over a minute. Its pinned file could be read, and all nodes were `synced`, but the pin still said `lost`. Removing that node without `--force`, or losing its disk, lost the file.

**Found by.** A tester of upgrades.

**Cause.** Repair and drains pass over blobs that are stamped before the horizon. A renewal would have stamped and copied them, but the pin had just been renewed, as lost, and was not due for days.

**Fix.** The leader renews each lost pin whenever a cache node answers that its last search did not reach, and when the members change. Until then that node is not shown as `synced`, and its drain ends only by `--force`. If the search keeps failing, the pin shows the problem, and only the drain goes on waiting.

**A wrong guess.** At first any renewal counted. But a read may call a blob missing without the word of one slow node, since a durable blob is on two. This one is on one, which has just started. So a miss counts only if no more nodes were silent than are down.

**Rejected.** Having a drain wait until the horizon has passed the directory's arrival, which takes a retention time.

**Cost.** One renewal of each lost pin for each new leader, start of a cache node and change of members. No format changes. A leader of release 0.8 does not search. Unpinned content with stamps before the horizon is still not copied.

**Tests.** `TestALostPinIsRenewedOnceItsContentArrives` and `TestAProvedMissTellsOfTheNodeThatItPassedOver`.
