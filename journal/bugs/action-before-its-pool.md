# The first action after `ready` was refused

**How it showed.** Now and then, with `the Pool "default" is unknown`. So was every action for a pool whose first builder had joined during the invocation.

**Found by.** A tester of the clients.

**Cause.** The gateway went by an outlook from before the platform had an image.

**Fix.** It asks anew for up to 3 s, since the leader records an image just after the builder joins. It adds that pool to the invocation, and leaves the others' images alone.

**Tests.** `TestEveryOfferedVersionOfTheAPIIsFollowed`, which begins the invocation first.

**Cost.** A misspelt pool is refused after 3 s.
