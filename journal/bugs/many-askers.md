# Sixty listings filled the leader

**How it showed.** One build had 200,000 outputs. Sixty clients ran `quarry builds` or `quarry wait`, and a scheduler with a `memory_bytes` of 1 GiB passed 3 GiB.

**Found by.** A tester who looked for siblings of [the sixty timelines](many-timelines.md).

**Cause.** Each caller decoded the whole record, with its result.

**Fix.** All who read a record of 256 KiB or more share one decoded copy, for as long as any holds it. Sixty `builds` then peaked at 830 MiB, in one run.

**Test.** `TestReadersOfALargeRecordShareOneCopy`.

**Cost.** Each reading of such a record hashes it, which is unmeasured.

## Each waiter had its own encoded result

**How it showed.** With the build above, the leader peaked at 692 MiB for 15 waiters, and at 1,153 MiB for 35.

**Cause.** gRPC holds an encoded answer until its reader has taken it, and ends the call as soon as it is queued. So room that is reserved as for a timeline would not do.

**Fix.** Results of 256 KiB or more are encoded one at a time, for `wait` and `cancel` alike. If equal bytes are still on their way to another waiter, those are sent, and the new ones are dropped.

**Test.** `TestWaitersForALargeResultTakeBoundedMemory`.

**Cost.** Waiters for large results take turns to have them encoded. Neither that nor the new peak was measured.

**Limit.** The leader holds one copy for each different result that is on its way, of 100 MiB at most. Refusing waiters beyond a total would let a few slow readers hold up everyone's results.
