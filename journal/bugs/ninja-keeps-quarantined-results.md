# A build directory kept results that were in quarantine, and dropped old records

**How it showed.** After `quarry cluster quarantine`, an existing build directory linked the bad bytes into a new program. After an upgrade from `f08a7e6`, an edge's old undeclared header was taken for a source.

**Cause.** A record did not name its trace entry, or the version of the builders' behaviour. `.quarry/state` had gained fields under one version, and version 1 was not read.

**Fix.** The state is at version 4, and reads versions 1 and 3. A record has its entry's id, and its hash has `step.Behaviour`, so no result of an earlier release stays in use.
Each build asks the leader for the newest rule, with the call `Quarantined`, and sends its entries only if that is new. The first release had no state.

**Tests.** `rules/quarantined_result` and `state/releases_test.go`.

**Cost.** A build with nothing to do makes one call, and exits with 69 if the cluster is out of reach. Every edge runs or is fetched once more after the upgrade. Time is not measured.

**Wrong guess.** The list of rules would have done, but only admins may read it, and it holds their reasons.
