# A restored cluster with non-voters does not get ready

**Found by** a tester of the operator's tools. It is open.

**How it shows.** `quarry up --restore FILE --non-voters 4` was not ready after 150 s. With an unfinished build in the backup, it took 6 s.

**Cause, as read.** A scheduler that has fetched a checkpoint evaluates nothing until the next fact, since loading it does not wake `driveShard`.

**A fix to try.** Wake it after a checkpoint.

**Test.** `restored-cluster-with-non-voters-never-gets-ready.sh` is marked.
