# A long list of missing blobs broke the call

**How it showed.** If an action's command was missing with hundreds of its inputs, a client with the usual limit of 8 KiB for trailers got no list.

**Found by.** A tester of the clients.

**Cause.** The list was the call's own status, which travels in trailers.

**Fix.** A status of over 1 KiB goes into the operation's response.

**Tests.** `TestEveryOfferedVersionOfTheAPIIsFollowed`.

**Cost.** None.
