# An object that rotted in MinIO was never made again

**How it showed.** Every build succeeded, and every read of its output ended after a minute with "no answer". No log named the object. While 100 such objects were read, other builds took 13 s in place of 0.3 s.

**Found by.** A tester of the connectors.

**Cause.** MinIO answers 503 `SlowDownRead` for rotten bytes, and 500 for rotten metadata. Both passed for overload, so the read was repeated for as long as its caller waited, and narrowed the node's window for everybody.

**Fix.** From a read's fourth refusal on, the node also reads the object `format`. If that succeeds eight times in a row beside a refusal, the object is unreadable, as an archived one is, and the window gets back what those refusals took.
A 429 or a plain 503 [never counts](throttled-prefix-passes-for-rot.md). A 400 or 403 for one object alone counts at once. An unreadable mark, note or claim is written again.

**Rejected.** Counting the successes of other requests. A quiet node has none for seconds, and under a limit on the rate some always succeed.

**Tests.** `TestAnObjectThatAloneIsRefusedIsUnreadAndCanBeWrittenAgain`, `TestAMarkThatIsRefusedIsNone` and `TestOverloadMakesNoObjectUnread`. On the real MinIO, the next build mended a changed byte, a changed part, a lost part, garbled metadata and a deletion.

**Cost.** One more request for each refusal of a read after its third. A rotten object takes 19 requests and a third of a second to find. If a server refuses a sound object for that long while it serves others, a step may run again.
