# A leader behind a slow link failed to give way

**How it showed.** The link into the leader became slow for 30 s. The leader offered the lead three times, and then neither tried again nor resigned. A small build took 34 s in place of 1, and nothing was lost.
One follower's link had been slow until a second before.

**Found by.** The recorded check of the promises. A tester later met the first cause below by itself.

**Causes.** A log of the leader's view at each tick, under one such fault after another, showed the first two. The third was the first guess, from the code, and a test of the judge alone shows it.

| cause | fix |
| --- | --- |
| A follower on a full link [spaces its probes](slow-followers.md) by the kernel's round trip, which only those probes bring down. So it passed for slow for over 30 s after its link had recovered. | A prompt answer ends the spacing, and probes then follow within 20 ms until the round trip has come down. The longest pause is 4 s, and not 10. |
| A new leader that turns slow soon after its predecessor stays for ten minutes, since the work must have come with the lead. One late acknowledgement from a follower counted as that. | Only its trip to the cache nodes counts. |
| Each offer needed fresh news from the heir, and resigning needed news from most followers, all over the slow link. | A peer's last word stands for 5 s. After 1 s of offers the leader resigns for a single rival, if the cache nodes show that its own link is at fault, and enough others were heard to hold an election. |

**Rejected.** Resigning for any one rival. Beside a dead follower, the slow leader's vote is needed, and its longer log can win it the lead again and again. Slow followers also hold up a hand-over.

**Tests.** `TestAFollowerSpacesItsProbesOnlyWhileItsLinkIsFull`, `TestLateFollowersDoNotMakeANewLeaderStayWhenItsOwnLinkFails`, `TestALeaderGoesOnGivingWayOnceItsLinkCarriesNoMoreNews`,
`TestAPeerThatTheBadLinkSilencesCountsByItsLastWord`, `TestResignsForOneRivalOnlyIfItsOwnLinkIsBadAndTheOthersCanElect` and `TestOldNewsAloneUnseatNobody`. The simulator does not run this judge.

**Cost.** A follower that has just died counts for 5 s more, so a slow leader may resign once in vain, which leaves no leader for 4.6 s.
A follower on an overfull link probes twice as often, and one on a lossy link more often too. The scenario of followers at 32 kbit/s still took 51 to 63 s in three runs.
A leader that turned slow 1.3 s after both followers had recovered gave way after 3.4 to 5.0 s in six runs, against 2 to 3 s beside sound ones. Only ending the spacing had left that at 5 to 8 s.
