# Where the farm's past is kept

The dashboard showed only the present moment. After a busy hour nobody could see how full the farm had been, who had filled it, or which steps were slow or flaky.

| option | what it costs |
| --- | --- |
| The dashboard's own process samples | It sees nothing from before it was started, and people start it after the trouble. |
| Facts in the ledger | 86,400 commits a day for samples. Trace entries hold no names or users, so every entry would grow too. |
| Blobs in the cache, named by a fact every five minutes | It would outlast a leader, at the price of a stored format, retention and backups for a convenience. |
| The leader's memory | A new leader begins afresh, and the page says so. |

We took the last. Prometheus keeps the load for longer. A day is 288 periods, each with at most 600 names of steps.
Names are cut by rank within a period, so a count can be too low when over 200 different steps fail in five minutes. Slot time is sampled each second, so it is right only on average.
The cost on the leader's loop is one pass over the builds each second. It was not measured.

Builds share runs, and the first draft counted one failure once for each build that waited for it. A run is now known by its step and the microseconds that its builder reported.

An old link answered 403 after a restart, because the secret is in the path. Keeping the secret in a file would have made a leak last for ever. The 403 page now asks for the new address, and goes on to the same page.
