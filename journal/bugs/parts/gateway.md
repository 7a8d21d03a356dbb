# The gateway, Bazel and Go's cache

## What its bugs taught

- **A second way in needs every rule of the first.** The gateway at first had its own, weaker versions of stamping, revoking, waiting for silent nodes and sharing fairly.
- **Another tool's key may leave inputs out.** Go's does for assembly, cgo, `-toolexec` and the compiler's own bytes. We share only what the key covers.
- **Try the real client.** Bazel's limits on messages, its priorities and its long uploads were all found by running it.

## The bugs

| bug | cause or cure |
| --- | --- |
| [Go's cache mixed two sets of assembly headers](../go-mixes-assembly-headers.md) | the toolchain's digest had only programs |
| [A revoked user's stream went on at a gateway](../revoked-stream-at-a-gateway.md) | Every message is checked. |
| [A gateway accepted TLS 1.2](../gateway-tls-1-2.md) | No least version was set. |
| [`remove` called a running gateway absent](../gateway-passed-for-absent.md) | It was taken for a builder. |
| [A gateway waited for a rotten object, and held up other callers](../gateway-waits-for-rot.md) | An unreadable result is a miss. |
| [Go's cache shared a package that was edited during its build](../go-shares-an-edit.md) | Results are shared at the end, and only if no source has changed or gone |
| [Go's shared cache gave a clean machine another commit's results](../go-cache-weak-keys.md) | Share only what its key covers |
| [A gateway confirmed what the cache was about to collect](../gateway-dropped-receipts.md) | It dropped its receipts |
| [An action's image and inputs were collected under it](../actions-kept-nothing.md) | Stamp them in each epoch |
| [A hit's files were `NOT_FOUND` while their nodes paused](../gateway-presumed-missing.md) | Wait if they may have all copies |
| [An action's outputs lost their declared kinds](../action-output-kinds.md) | Check them at the gateway, and version the key |
| [Bazel refused to build with any priority](../gateway-priorities.md) | No range was offered |
| [A long list of missing blobs broke the call](../gateway-large-status.md) | It travelled in trailers |
| [The first action after `ready` was refused](../action-before-its-pool.md) | Ask the leader anew |
| [One user's flood of actions had another's refused](../flood-of-actions.md) | Count by user |
| [A wrong clock locked users out of a gateway](../gateway-clocks.md) | Go by proven time, and ask every scheduler |
| [Bazel never finished an upload of over 10 minutes](../bazel-slow-upload.md) | Pings in place of a deadline |
| [An office's gateway took users who could not reach it](../gateway-out-of-reach.md) | Choose among those in reach |
| [Bazel's downloads went past their gateway's own site cache](../bazel-past-the-site-cache.md) | The gateway reads through it |
| [Bazel fails on an action with 30,000 declared outputs](../bazel-takes-4-mib.md) | Bazel's own limit, stated in bazel.md |
| [A gateway has an expired certificate while every scheduler's clock is far behind](../gateway-under-slow-clocks.md) | Proven time outlasts restarts. After a long stop, nobody knows the date. |
| [Go's cache shared what a `-toolexec` had rewritten](../go-shares-a-tools-build.md) | Such a command shares nothing. |
| [A gateway kept what it could no longer use](../gateway-keeps-ended-epochs.md) | Its tables are emptied when their epoch ends |
| [`go test -coverprofile` shares nothing](../go-keeps-back-after-a-new-file.md) | Open. A new file cannot be told from a deleted source |
| [Two runs of bazelrc refused each other](../bazelrc-at-once.md) | They take turns. |
| [A gateway's users could take all its descriptors](../gateway-without-descriptors.md) | Its handshake keeps the last eighth, as a gate does |
| [A gateway that refused every new user said that it was ready](../full-gateway-is-ready.md) | readiness ignored descriptors |
| [In a failover, `bazelrc` passed over the office's gateway](../bazelrc-in-a-failover.md) | it took the first that the leader heard |
| [Go's cache mixed two compilers of one version](../go-mixes-two-compilers.md) | the key has the toolchain's digest |
| [Go failed without a credential](../go-fails-without-a-credential.md) | it serves the local caches |
| [Pins filled an office's link](../pins-fill-an-offices-link.md) | an outlook has only what changed |
| [A slow link turned the site's cache off](../slow-link-turns-the-site-cache-off.md) | one of many races won by chance |
| [`bazelrc` passed over an office's gateway](../bazelrc-passes-over-the-offices-gateway.md) | it goes by `site_cache` |
| [Go failed under `gocacheprog` without `HOME`](../go-without-a-home.md) | it needed the user's cache directory |
| [Behind a load balancer, one reset ended a Bazel build](../resumed-at-another-gateway.md) | An offset that a gateway lacks gets a code after which Bazel tries again, and then starts anew. |
| [One Bazel's small uploads make a gateway grow by gigabytes](../small-uploads-are-uncounted.md) | open |
| [An upload that breaks while the gateway stores it starts again](../upload-breaks-at-its-end.md) | open |
| [Actions that were called off just before a failover run on](../called-off-actions-run-on.md) | open |
| [`quarry gocacheprog` fails Go if the home directory cannot be written](../gocacheprog-needs-a-home.md) | open |
