# Repair took the room of accepted builds

**How it showed.** A nearly full node went on copying blobs that two others had.

**Found by.** An audit of the journal and the manual's limits, by reading.

**Cause.** Repair stopped only at the reserve.

**Fix.** Past the upper mark it copies only blobs that have too few copies.

**Tests.** `TestRepairLeavesTheRoomOfAcceptedBuilds`.

**Cost.** Such a node is not synced until it has room, and `status` says so.
