# A backlog of `batch` steps gets `normal` builds refused

**Found by** a tester who recorded clients' requests.

**How it shows.** Beside 150 s of `batch` work, 7 of a user's 16 small builds were told to wait a minute. The others ended within 7 s.

**Cause.** How long the line has stood, and how fast it drains, were measured over all priorities.

**Fix.** A cell measures both for each priority, with those above it. Above `batch` it counts claims, so a step that several builds wait for counts once for each, up to the length of the whole line.

**Cost.** A cell goes through its waiting builds twice more in each tick. A cell of 0.10 still gives one figure for all priorities.

**Test.** `TestBatchStepsAreNoPartOfANormalBuildsBacklog`. The tester's script passes too.
