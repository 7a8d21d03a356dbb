# A pulse waited behind the upload that it was to watch

**How it showed.** At 40 kbit/s, 300 KB took 122 s, where the link needs about 64. Through a tunnel that takes bytes faster than it passes them on, an upload at 260 kbit/s was given up.

**Cause.** The [pulse](slow-transfers.md) was opened after 0.5 s, behind all that the link had queued by then. Until it got through, nothing came from the node. The client took that for a lull, and gRPC drops such a connection after 15 s.

**Fix.** The pulse goes ahead of a request of over 128 KiB, and of every repeat. `TestAnUploadThatWaitsInALinksQueueIsNotGivenUp` shows it.

**Measured**, once each: that upload takes 68 s at 40 kbit/s, and 194 s at 16.

**Cost.** One more stream and a few small messages for such a request, unless its connection has a pulse already. Not measured.

**Limit.** Smaller requests that together take a link over 15 s lose their connection once. Their repeats have the pulse ahead of them.
