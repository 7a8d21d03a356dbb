# Large builds that are all hits were refused for lack of slots

**Found by** a tester of the system's limits.

**How it showed.** With every slot taken, 43 of 60 builds of 500,000 hits got exit 75.

**Cause.** The look for hits said no after 10 s, and that included its wait among the questions, of which large ones go one at a time.

**Fix.** It has no time limit of its own. A client waits for a call that is in line, so the look lasts as long as its caller does.

**Cost.** A large recipe without a generator that does have a miss is refused only after its turn. A client of 0.10 gives up after a minute in that line.

**Test.** `TestTheLookForHitsWaitsItsTurnAsLongAsItsCaller`. In the tester's case all 60 now succeed, after 18 to 50 s.
