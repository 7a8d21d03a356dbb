# Sixty listings filled the leader

**How it showed.** One build had 200,000 outputs. Sixty clients ran `quarry builds` or `quarry wait`, and a scheduler with a `memory_bytes` of 1 GiB passed 3 GiB.

**Found by.** A tester who looked for siblings of [the sixty timelines](many-timelines.md).

**Cause.** Each caller decoded the whole record, with its result.

**Fix.** All who read a record of 256 KiB or more share one decoded copy, for as long as any holds it. Sixty `builds` then peaked at 830 MiB, in one run.

**Test.** `TestReadersOfALargeRecordShareOneCopy`.

**Cost.** Each reading of such a record hashes it, which is unmeasured.

## Still open

Each waiter has its own encoded result until it has read that. With the build above, the leader peaked at 692 MiB for 15 waiters, where the fifth version took 1,098 MiB, and at 1,153 MiB for 35. Sixty were not measured, since the clients outgrew the test's memory. `TestWaitersForALargeResultTakeBoundedMemory` shows it.
Each reader also has the stored bytes for a moment, and readers of different large builds share nothing.

No fix for these was tried. Room that is reserved as for a timeline would not do, since gRPC ends the call once the answer is queued. Left to try: hold the room until the bytes are sent, or encode a result once for all its waiters.
