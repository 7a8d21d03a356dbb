# Slow uploaders could keep a small write waiting for ever

**How it showed.** A node admits 1 GiB of batched writes at a time, and [the line for that had no order](crowded-transit.md). Slow uploaders refill at once what they free, so another client's write of one file could wait for as long as they went on.

**Found by.** A reading of that fix, and then a test.

**Fix.** A connection that has writes under way may fill the room only to a half. One that has none may fill it to seven eighths, and the rest is for writes of at most 128 KiB. No connection holds more than half. `TestSlowUploadersLeaveRoomInTransitForOthers` shows it.

**Cost.** A few busy connections get 512 MiB of a node, not 1 GiB. Not measured.

**Larger batches** could still wait long behind about 50 slow uploaders. So a connection that is turned away while it holds nothing now gets a place in a line, and later writes leave room for it. `TestBatchesGetRoomInTheOrderInWhichTheyAsked` shows it. A writer that has left keeps up to 8 MiB for 5 s.

**A wrong guess.** A slow relay of a popular chunk was suspected of failing its readers. It costs them only time, as the case "relaying a chunk" of `TestNoTimeoutEndsATransferThatMoves` shows. Referring a read only once did not cure that, and was dropped.

**What failed.** The first form let a connection that held its half go on into the part for small writes. `TestCacheBoundsWritesInTransit` then waited in vain for a refusal.
