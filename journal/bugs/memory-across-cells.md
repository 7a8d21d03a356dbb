# With several cells, a step fails for memory that another builder has

Open. The simulator found it, in the storm `overflow` with several cells.

**How it shows.** A step runs out of memory on a small builder, the leader is killed, and the build then fails with `limit_exceeded`. A builder that is large enough is up. Nothing wrong is recorded.

**Cause.** It is not traced. `board.outgrow` gives up if `Fleet.MayHold` knows of no larger builder, and that knows of other cells only by their census. A cell that has just begun may not have heard one yet.
