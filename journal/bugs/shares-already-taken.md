# Room that one user has taken is gone for the others (open, and no fix is possible)

**How it shows.** A user who is within an equal share of the cache is refused, because another has more than one. That takes one of two things.

- The other filled the cache while no second user had bytes in it. A newcomer then finds only a quarter of the kept room.
- Several users fill their shares after the other has flooded. Any one of them can, and together they get half as much as the flood, but not all of them get a whole share.

**Why it cannot be fixed.** Three things are asked for.

1. Bytes that were accepted stay for the retention time.
2. Shares apply only when the cache runs short. So in a cache that is far from full, some user may add more than an equal share.
3. A user within an equal share is never refused for another's sake.

Let the cache have room for C, and n users. By 2, there is a run in which one user comes to have more than C/n, and by 1 those bytes stay. Now let each of the others add C/n. That is more than C in all, so one of them is refused within a share, and would not have been without the first.
So 3 holds only if nobody ever gets more than C/n. Among 100 users that refuses CI while 99% of the cache is free.

Even that quota fails for newcomers. If a cache has accepted x bytes from one user, then once C/x others have come, that user has more than a share, and the last of them is refused. Only a cache that accepts nothing is safe.
To be ready for just one newcomer, a lone user would have to stop at half of the disks. But a lone user is within an equal share of everything, and a cache that is half empty does not run short.

**What is done instead.** From the second user on, a write beyond an equal share is taken only if it leaves room for the rest of any one other user's share, and for a newcomer's whole share. See [shares of the cache](../shares-of-the-cache.md).

**Test.** `TestEveryUserCanFillAnEqualShareInAnyOrder`, which is expected to fail.
