# A builder's successor found its port taken

**How it showed.** A script stopped a builder, waited until `quarry status` showed it as down, and started it on another directory. About once in 30 times the new process ended with "address already in use".

**Cause.** A builder leaves its leader some milliseconds before it exits and frees the port of its metrics. With the same directory, the wait for that lock had hidden this.

**Fix.** A node waits as long for the ports of its metrics and profiles as for its directory.

**Test.** `TestListenWaitsAMomentForTheLastHolder`.

**Cost.** A port that is really taken is reported after 2 s.
