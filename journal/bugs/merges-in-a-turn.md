# A turn took 256 merges, whatever they cost

**How it showed.** Steps that each merged 120,000 names held a scheduler's one processor for seconds at a time, and other builds waited.

**Cause.** A batch was sized by a capped guess from the last merge.

**Fix.** Each worker stops once it has made 8 MiB of directories, and the rest of the batch goes back in line.

**Test.** `TestATurnTakesFewLargeMerges`.

**Cost.** More turns for such builds. Not measured.
