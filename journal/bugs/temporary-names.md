# A temporary name was left out of a record

**How it showed.** A step ran `ln site/config.h config.h`, which failed, and then compiled. A tree with its own `config.h` was a hit on that run. So was one after `tar --skip-old-files` and `rm`.

**Cause.** A name that was first used to create a file exclusively, and was gone at the end, was taken for random and dropped, with every later look at it. The tracer sees attempts, and nothing shows that a name was random.

**Fix.** The name is recorded by its *shape*: its first two bytes, its length, and where it has signs. The fingerprint covers all names of that shape in the directory. That implies the exact look, whatever the name was, and still repeats from run to run. Records have format 2, and format 1 is still read.
`quarry ninja` sends only a part of the disk, so for a declared edge it compares the shape with the real directory too.

Recording the exact name would have been simpler. But each compile would then have a record of its own, and only a command's 32 newest runs could be hits.

**Tests.** `TestWorkspaceResultServesNoTreeThatLooksDifferent`, `TestOutlineMeetsANameLikeATemporaryFile`, and the ninja script `temporary_name_is_taken`.

**Cost.** A new file of the same shape, such as `standard` beside ar's `stXXXXXX`, is one miss. A declared edge with a temporary file depends on its directory's names. Not measured.
