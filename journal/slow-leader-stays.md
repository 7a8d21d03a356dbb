# A leader behind a slow link can fail to give way (open)

**How it shows.** The link into the leader became slow for 30 s. The leader offered the lead three times, and then neither tried again nor resigned. A small build took 34 s in place of 1, and nothing was lost.
That was one of three such faults in a run, on a machine with a load of 150. In the other two the leader resigned after 2.5 s.

**Found by.** The recorded check of the promises.

**Likely cause,** from the code, and not proved. Each new offer needs fresh news from the heir, and resigning needs news from most followers. Both must come in over the slow link. The leader's own heartbeats still get out, so nobody calls an election.

**Not yet tried.** Resigning after failed offers even if only one follower is known to be better placed. It must not unseat a leader whose followers are the slow ones.

**Test.** `TestALeaderGoesOnGivingWayOnceItsLinkCarriesNoMoreNews`, marked as a known bug, shows that cause in the judge alone.
