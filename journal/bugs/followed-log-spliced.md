# `logs -f` glued the end of one attempt's log to another's

**How it showed.** A step's second attempt began and ended between two of the reader's looks. `logs -f` printed lines 1 to 40 of the first attempt and then lines 41 to 60 of the second, with no note, in 7 of 8 builds.

**Found by.** A tester of the record.

**Cause.** Once a step had ended, the reader went on in the stored log at its old offset. For a success it compared only the builder's name, and for a failure nothing.

**Fix.** The reader's place has a checksum of what it has seen of the log's first MiB. If the stored log does not begin so, or a failure was on another builder, the reader is told that the step started again, and gets all of it.
The checksum travels in the text that names the attempt, which clients of 0.10 hand back unread. So it outlasts a change of leader.

**Not chosen.** To name the lease in every entry would grow the trace, and miss the runs that a builder repeats under one lease.

**Test.** `TestAReaderGoesOnInAStoredLogOnlyIfItHasSeenItsStart`.

**Cost.** A checksum of 1 MiB at most for each reader. Two runs on one builder whose first MiB is the same are still taken for one.

**Marked.** `TestAReaderTellsApartTwoRunsWithOneLongStart` shows that.
