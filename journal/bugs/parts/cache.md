# The cache, retention and pins

## What its bugs taught

- **Silent, missing and unreadable are three answers.** Most wrong results took one for another. A blob is gone only when nodes that could have known say so.
- **A receipt is only as good as the disk that gave it.** It must name the node's start, and how far its disk had come.
- **Whoever relies on a blob must stamp it.** Each new kind of content, such as sealed recipes, reports and pins' lists, was at first collected under its user.
- **Time out on a lull, and never on length.** Slow transfers were cut off and begun again for ever.
- **A full disk must still be able to collect.** Several deadlocks needed room in order to make room.

## The bugs

| bug | cause or cure |
| --- | --- |
| [Room that one user has taken](../shares-already-taken.md) | No fix is possible: only fixed quotas keep every share free, and not even those for newcomers. |
| [A late cache node had no say in the period](../late-nodes-period.md) | A near node that had lost touch outvoted slower sound ones. |
| [`remove` discarded the only copy](../removing-the-only-copy.md) | Newcomers have lost nothing, but may never have had it. |
| [Builds succeeded with an output that could not be fetched](../unreported-losses.md) | Nodes now count their losses for the schedulers. |
| [A start on a full disk forgot confirmed stamps](../stamps-on-a-full-disk.md) | What cannot be written again is kept, without receipts. |
| [Rot in a pack was taken for a torn end](../rot-at-a-packs-end.md) | It is damage, and holds back a lone node's collection. |
| [A file that could not be opened counted as a good copy](../unopenable-copies.md) | It is replaced, and never given up. |
| [Collection deleted what builds relied on](../unstamped-sources.md) | Sealed recipes and failed checks stamped nothing. |
| [A new ledger and old content disagreed about the period](../calendar-catches-up.md) | The calendar skips to the cache's period. |
| [A cache node collected another cluster's disk](../another-clusters-disk.md) | A directory names its cluster, and whether it has served a bucket. |
| [A cache node on another node's disk said `synced` without its share](../another-nodes-cursors.md) | A cursor counts only for the node that it names. |
| [A nearly full cache node neither collected nor synced](../nearly-full-node.md) | Each waited for the other. |
| [A slow transfer was taken for a dead one](../slow-transfers.md) | Calls end for a lull, never for their length. |
| [A differing rerun beside a silent cache node was not flagged](../unflagged-reruns.md) | After the wait, the step runs once more, and counts. |
| [Three wrong endings around the cache](../cache-endings.md) | A full cache, a collected log, and an upload that outlasts the retention time. |
| [A build that was cut short listed outputs that it did not keep](../listed-but-not-kept.md) | A line says what is gone, and what may not have been reached. |
| [`steps` of a failed build waited for a dead cache node](../listing-waits-for-proof.md) | It takes the word of nodes that have restarted unharmed. |
| [An unreproducible step failed beside a dead and a restarted cache node](../lapse-beside-a-restart.md) | A disk with no sign of loss counts as a plain restart. |
| [One slow link made every cache node unsynced](../slow-peer.md) | A slow peer is excused like one out of reach. |
| [A pulse waited behind the upload that it was to watch](../pulse-behind-a-queue.md) | It now goes first. |
| [Small writes timed out behind slow uploaders](../crowded-transit.md) | Being turned away for that is waiting in line. |
| [Removing two dead cache nodes hung without a word](../dead-witnesses.md) | It needs most of the witnesses, and now says so. |
| [Stopping drained cache nodes failed builds](../drained-nodes-still-needed.md) | The list of members now records that a drain is complete. |
| [A drain counted a copy that might not be on the disk](../loose-copies-in-a-census.md) | A census in period 0 looked like a reader's question. |
| [Slow uploaders could keep a small write waiting for ever](../starved-small-writes.md) | Part of the room is kept for other connections. |
| [An emptied node stayed synced](../emptied-while-running.md) | It looks for its files, and exits. |
| [Partly open: detached builds never mended a lost source](../marks-over-lost-sources.md) | A detached build of up to 2,000 files looks past the marks. For more, that costs too much. |
| [A lost output that only a hit names](../lost-intermediate-output.md) | A line says what is gone, and a small build makes it again. |
| [A pinned build lost some of what it had reported](../pins-lose-what-builds-reported.md) | A stored list, in place of an evaluation at each renewal |
| [A later run changed a finished build's reports and log](../later-runs-change-answers.md) | Reruns are recorded whole, and chosen by the build's end and quarantine |
| [An unreproducible step gave one run's output with another's report](../unreproducible-step-mixes-runs.md) | Its entry lapses once a report is gone |
| [One pin stopped all collection, or could crash each leader](../pins-stop-collection.md) | A walk without a build's limits, and room for stamps |
| [A failed build dropped errors of stamping](../failed-build-drops-stamping-errors.md) | Another scheduler tries, or the failure is named |
| [A full disk kept its marks through a restore](../full-disk-keeps-marks.md) | The error was dropped. |
| [A drained node raised a critical alert](../drained-node-raises-an-alert.md) | It counted as down. |
| [A restore had pinned content collected](../restore-collects-content.md) | The horizon spoke of other disks |
| [A returning cache node was synced without its share](../synced-without-its-share.md) | A new list counted as read. |
| [A site's slow cache was never passed](../slow-site-cache.md) | Readers try the cache nodes too. |
| [Repair took the room of accepted builds](../repair-takes-the-kept-room.md) | Third copies stop at the upper mark. |
| [A cache disk that was rolled back unseen let an entry lapse for a silence](../cache-disk-rolled-back.md) | Receipts say how far the disk had come, and the ledger keeps that |
| [A pin's list left out content that was only away](../list-made-while-content-is-away.md) | The list names what it missed. |
| [A restored directory was `synced` while it had an only copy](../restored-directory-synced-too-soon.md) | It waits until its peers have its blobs. |
| [Each lapse waited a new minute for a node that was long dead](../lapse-waits-again.md) | The wait counts from the node's last answer |
| [A pin without a list kept full disks full](../unlisted-pin-on-full-disks.md) | It is renewed by stamps alone until there is room |
| [A cache node kept the entries of collected blobs in memory](../cache-keeps-collected-entries.md) | A checkpoint lets them go |
| [A cache node overwrote an operator's file named `ballast`](../ballast-replaces-a-file.md) | Its own is `.quarry-ballast` |
| [An upload was called missing beside a silent node and a rolled-back disk](../uploads-leave-no-tally.md) | its receipts were not recorded |
| [Outputs outlasted their receipts for ever](../outdated-receipts.md) | The build ends after five such tries. |
| [A link's digest could not be fetched](../ninja-link-digest.md) | Nobody stored its target's name. |
| [One more node did not end a full cache](../advice-for-a-full-cache.md) | The manual's advice was wrong. |
| [`remove` did not say that a node lacked room](../no-room-for-its-share.md) | A node tells when its repair is refused room. |
| [A hung disk deafened a node](../hung-disk-deafens-a-node.md) | It hears of revocations, and goes by force. |
| [Unreadable only copies were lost in a removal](../unread-only-copies.md) | First scans and drains wait for them. `cat` calls them unavailable. |
| [A drain counted nodes that could not write](../drain-beside-useless-nodes.md) | It is refused. |
| [A build reran a kept step while cache nodes changed](../rerun-while-caches-change.md) | A build looks again before a rerun, and before failing for one. |
| [A clock that was set back had outputs collected](../clock-set-back-collected-outputs.md) | Ledger indexes tell which builds are older than the process. |
| [Pinned content in a late directory stayed on one disk](../late-directory-not-handed-over.md) | lost pins are renewed when a cache node starts |
| [A failed build's pin was `lost` though nothing on its list was gone](../pin-lost-with-nothing-gone.md) | The build had passed a collected recipe from memory. It now starts again |
| [The role `ci` charged its uploads to others, or to nobody](../ci-charges-others.md) | Only admins and nodes name a user. |
| [A cancelled build lost its reports early](../reports-retained-too-late.md) | Reports and failures are retained with the outputs, before a build waits. |
| [Stored content went two periods after a brief build](../stored-content-backdated.md) | What a client cannot upload again is never backdated. |
| [A longer retention time forgot a brief build early](../new-retention-recorded-late.md) | A leader records a new setting at once. |
| [A pin, a failover or a division lost the logs of attempts and of stopped steps](../logs-named-only-in-timings.md) | The ledger names them. |
| [With `--retain`, a slow upload gave up early](../backdated-upload-gave-up.md) | A backdated upload proves nothing about the retention time. |
| [Forty uploads behind one slow link held up every large output](../slow-uploads-hold-the-slots.md) | Room is kept for links that have shown themselves quick. |
| [An unchanged tree cost 790 KB on a slow link](../unchanged-tree-on-a-slow-link.md) | A short round trip does not show a wide link, so an upload descends level by level. |
| [Slow readers took a cache node's whole budget](../slow-readers-hold-the-budget.md) | Likewise. |
| [Merged directories count to nobody](../merges-have-no-payer.md) | open |
| [The outputs of speculated steps count to nobody, and ignore `--retain`](../guesses-have-no-terms.md) | open |
| [What a brief build makes again stays for the whole retention time](../reruns-ignore-retain.md) | open |
| [Refused uploads fill the cache if one node has a larger disk](../repair-spreads-refused-uploads.md) | open |
| [A dead builder's half upload fails the repeat of its step](../half-upload-takes-the-share.md) | open |
| [One user's tiny files take another's share](../tiny-files-count-too-little.md) | open |
| [Cache nodes that get new disks forget who filled them](../new-disks-forget-the-payer.md) | open |
| [Copies that a node has shed still count to their user](../shed-copies-still-count.md) | open |
