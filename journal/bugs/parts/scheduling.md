# Scheduling and evaluating

## What its bugs taught

- **What a recipe decides needs a bound.** Depth, platforms, link targets, outputs and failures each filled or crashed a leader. A limit must also give the same answer whether or not the build is a hit.
- **A failover forgets all that is not in the ledger.** Counts of attempts, stops and failures each started again, and one failed build turned into a success.
- **Say whose fault it was.** One bad builder used up a step's tries, and one bad step went round all builders for ever.
- **Slow is not dead.** A starved builder, a large message and a full link all passed for silence.
- **A judgement about the farm cannot be made in one cell.**

## The bugs

| bug | cause or cure |
| --- | --- |
| [A follower's restart turned a failed build into a success](../failure-outlived-by-its-evaluator.md) | Each new evaluator is told of all failures that the leader holds |
| [A step with large inputs waited for ever beside idle builders](../guess-fits-no-builder.md) | Its guess of memory is cut down to a builder that holds it |
| [A step that fitted only a faulty builder was tried for ever](../only-a-faulty-builder-fits.md) | Only builders that could run it excuse a fault |
| [A build that kills each leader](../poison-builds.md) | Schedulers keep a record of their own crashes, and the leader finds the build that explains them. |
| [Link targets that nothing counted](../link-targets.md) | One shared string became a copy for each path. |
| [A storm of wants that overfilled the leader](../leader-allowance.md) | Each shard gets a part of the leader's memory. |
| [A generator's recipe files had no total](../recipe-total.md) | Hard links made one file count for nothing 400 times. |
| [A platform for each step](../unknown-platforms.md) | The leader's work grew with the platforms that a recipe named. |
| [A large message counted as silence](../large-messages.md) | Streams carry pieces, and the hello has no reports. |
| [One bad builder used up a step's tries](../bad-builders.md) | A repeat on one builder does not count while another is untried. |
| [Images that kept a build from ending](../changing-images.md) | Restarts have bounds on their number and their waiting, and can go to a large builder's image. |
| [Kept slots that never yielded](../kept-slots.md) | They go to a user who holds fewer. |
| [A starved builder was taken for dead](../starved-builders.md) | The leader asks whether the machine acknowledges packets. |
| [An upload was taken to a link that was no quicker](../measured-links.md) | The other link is measured first. |
| [A check forgot a difference](../check-differences.md) | The ledger notes each differing rerun in the builds that waited for it. |
| [Large failures](../large-failures.md) | Names in failures are cut and counted, so a result always fits in a fact. |
| [Recursions](../recursions.md) | Each recursion whose depth a user decides is a loop or has a bound. |
| [Keeping going](../keep-going.md) | Every kind of failure is reported once, for the build's last images. |
| [Limits by the recipe](../limits-by-the-recipe.md) | Memory and content are counted the same whatever is cached. |
| [Merges in a turn](../merges-in-a-turn.md) | A turn ends by what its merges made. |
| [Nesting went by the first route](../nesting-by-first-route.md) | The longest route now counts. |
| [A step that stalled its builder and then failed ran for ever](../doubted-failures.md) | A failure that is not believed counts as a lost builder. |
| [A builder that no lease could reach kept getting them](../undelivered-leases.md) | It must first answer a padded message. |
| [A healed builder stayed out for minutes](../long-probation.md) | Its rest ends at 80 s. |
| [The guard against crashes could end a sound build](../bystanders-of-crashes.md) | A verdict takes a death in the build's own turn, with no other build at work. |
| [A kill for lack of memory within `memory_bytes` left no record](../unrecorded-deaths.md) | It counts if the scheduler held more than was left, and the kernel has killed since. |
| [On an overloaded machine, a fault of one link cost more than 5 s](../links-under-overload.md) | Overload does not excuse what the kernel sees of a link. |
| [A starved builder holds builds for minutes](../starved-builder-holds-builds.md) | The step gets a backup. |
| [The first step on a slow builder](../first-step-on-a-slow-builder.md) | A lone overdue run got no backup unless its step had run three times. |
| [A failover forgot the stops of a step in line](../stops-forgotten-in-line.md) | The ledger has the count before the stop. |
| [A builder was kept twice, and the leader crashed](../builder-kept-twice.md) | A step starts in the room that it has made. |
| [A check that joined late](../late-joiner.md) | The builder hears who joins its rerun, so the next leader knows whom a difference fails. |
| [Merges by the walk](../merges-by-the-walk.md) | At the limit, a build is counted again link by link. |
| [Directories at once](../directories-at-once.md) | Only one merge or reference can be past the bound. The rest take turns. |
| [A conflict in a deferred merge](../conflict-in-a-deferred-merge.md) | `--keep-going` makes the merges that nothing took. |
| [One scheduler's `cache_unavailable`](../one-scheduler-gives-up.md) | Another scheduler tries before the build fails. |
| [A builder that was cut off kept its image current](../cut-off-image.md) | A sound builder of any image counts against it. |
| [Steps for an old image ran on](../old-image-steps.md) | A restart withdraws them all. |
| [One change of an image counted as 32](../one-image-change.md) | The leader hears of the change before it gets the steps back. |
| [An evicted build forgot its failures](../evicted-failures.md) | They outlast the evaluation. |
| [A new leader took an old giving up as final](../giving-up-without-a-leader.md) | One early in a term counts for nothing. |
| [A restart of the only builder failed builds](../restart-of-the-only-builder.md) | A builder that finishes its steps is busy. |
| [A build swung between two images](../swinging-between-images.md) | It goes only where all its known needs are met. |
| [Builds that never rest](../builds-that-never-rest.md) | A build that lacks room is awaited for 10 s. |
| [A shared step kept the first build's handling](../first-comers-handling.md) | Attempts and priority come from those that wait now. |
| [A failover between two attempts started their count again](../attempts-after-a-failover.md) | The ledger has the count, and each build's failure. |
| [A hungry step failed while a larger builder was briefly away, or had another image](../larger-builder-overlooked.md) | It now needs more than the builder that it used up. |
| [`step_memory_bytes` failed steps that were within it, or that another builder could run](../step-memory-bytes.md) | The leader did not know that bound. |
| [The leader kept the failures of builds that were asked about](../views-keep-failures.md) | A view is weighed with them. |
| [Each waiting client cost the leader memory for every waiting step](../followers-copy-wants.md) | Followers share one index. |
| [`--keep-going` ended in silence after about a hundred failed compiles](../keep-going-ends-early.md) | Observations no longer count. |
| [A merge that was too deep blamed `memory_bytes`](../deep-merge-blames-memory.md) | It names its own limit. |
| [A scheduler kept every step's list of outputs](../memo-keeps-lists-of-outputs.md) | Long lists lie in a table that weighs them. |
| [Questions did not count against `memory_bytes`](../questions-are-not-counted.md) | Heavy ones take turns. |
| [A build could pass cold, and exceed a limit as a hit](../hit-exceeds-a-limit.md) | One listing always fits. |
| [A leader held all observations of failures, and all past events for a late client](../leader-holds-observations-and-events.md) | Bounds where they arrive. |
| [Many caches in memory weighed less than they kept](../caches-weighed-too-little.md) | Weights are compared with the heap. |
| [Steps got backups though no builder was at fault](../needless-backups.md) | A few votes, or one stall, made a straggler. |
| [With several cells, steps got backups though they were slow everywhere](../backups-across-cells.md) | Lateness was compared within one cell. |
| [Beside a very large build, a failover left steps that nothing could stop](../adopted-steps-without-an-owner.md) | A lease now names a build. |
| [Pacing cost a batch build its turn, and its tenth](../pacing-cost-a-turn.md) | No slack while slots are contested. |
| [Sixty listings filled the leader](../many-askers.md) | Readers share a large record, and waiters its encoded result. |
| [Cancelling erased a build's failures](../cancel-forgot-failures.md) | The leader adds those that it knows. |
| [A build waited beside an idle builder](../idle-builder-spared.md) | A starved builder is spared only until a step has waited 40 s. |
| [Faults in speculation, a site's cache and an upgrade](../guesses-sites-and-upgrades.md) | A guessed run fails no build and gives up its memory first, `join --replace` keeps `site_cache`, and the runbook upgrades gateways. |
| [A shared step runs again if its owner ends during a failover](../owner-ends-in-a-failover.md) | Open. A lease names one build. |
| [In cells of one or two slots, shares miss the tenth](../shares-of-tiny-cells.md) | open |
| [Guessed steps use only the spare slots of their own cell](../guesses-stay-in-their-cell.md) | open |
| [With several cells, a step failed for memory that another builder had](../memory-across-cells.md) | fixed |
| [Cells returned to followers behind narrow links](../cells-on-narrow-links.md) | Such a follower says so, and gets no cell. |
| [A next attempt waited behind batch steps](../retry-behind-batch.md) | It waits for such a builder for 10 s. |
| [A build waited for ever, once another build's guess had ended](../guess-ends-under-an-heir.md) | No task ends while a build waits for it. |
| [After a move or an election, each want searched all waiters of its step](../restating-for-good.md) | A build's wants are a set. |
| [Two `cluster cells` commands undid each other](../two-orders-undo-each-other.md) | A repeated request is no new order. |
| [A fetch waited for another user's slow URL](../fetch-behind-other-urls.md) | Each list of URLs is a task of its own. |
| [Hung steps that had been stopped twice kept every slot](../unstoppable-steps-keep-the-farm.md) | One user's such steps get half of the slots. |
| [A cell's steps that had been stopped twice starved behind another cell's](../unstoppable-steps-starve-in-a-cell.md) | Such steps have one order in the farm. |
| [A wide step that had been stopped twice starved behind narrow ones](../wide-unstoppable-step-starves.md) | Those that wait ahead of a step count against it. |
| [An urgent build waited behind batch steps that had been stopped twice](../urgent-waits-for-unstoppable-steps.md) | Their order goes by priority, and a raised step may take all slots but one. |
| [A step that cannot be stopped again can keep out a wide one](../unstoppable-beside-wide-steps.md) | open |
| [A step that was stopped twice can wait behind a backlog of a higher priority](../unstoppable-behind-a-higher-backlog.md) | open |
| [Loans of over 1 GiB never arrived](../large-loans-never-arrive.md) | They go in parts. |
| [Waiting steps killed a small host of cells](../small-host-of-cells.md) | The smallest scheduler sets their memory. |
| [`logs -f` glued two attempts' logs together](../followed-log-spliced.md) | A reader goes on in a stored log only if it has seen its start. |
| [An excused failure failed its build after a failover](../excused-failure-returned.md) | It is no event, so the ledger is not told of it. |
| [A cell that was cut off asked a forbidden mirror](../cut-cell-asks-a-forbidden-mirror.md) | `fetch-from` waits for every cell, and for builders that may be with a replaced one. |
| [A new epoch sends a next attempt to the builder on which the step failed](../epoch-forgets-where-it-failed.md) | open |
| [One builder's death sends a last attempt back to where the step failed](../dead-builder-hides-a-sound-one.md) | open |
| [One crashing builder fails a build while a sound one is busy in another cell](../one-crashing-builder-in-a-cell.md) | open |
| [One frozen builder hides its whole cell from another](../frozen-builder-hides-its-cell.md) | open |
| [A step that has a builder kept for it stops nothing in another cell](../reserved-step-stops-nothing-elsewhere.md) | open |
| [A step waits beside an idle builder of another cell](../offer-names-one-builder.md) | open |
| [What a command used before does not lead its step to another cell](../learnt-memory-stays-at-home.md) | open |
| [A scheduler that is added applies its own `no_builder_after`](../hosts-own-wait-for-builders.md) | open |
| [Each new epoch starts the wait for a builder again](../epochs-put-off-no-builder.md) | open |
| [A division runs checked steps once more](../division-repeats-checks.md) | open |
| [A failover runs checked steps once more](../failover-repeats-checks.md) | open |
| [A reset during an election runs steps again](../builder-needs-a-leader-to-return.md) | open |
| [Each failover lets more fetches at one server](../failover-forgets-a-servers-places.md) | open |
| [One user's fetches hold up everybody's at that server](../fetches-are-first-come.md) | open |
| [A backlog of `batch` steps gets `normal` builds refused](../batch-backlog-refuses-others.md) | A line is measured for each priority. |
| [Large builds that are all hits were refused for lack of slots](../large-hits-are-refused.md) | The look for hits waits its turn. |
| [Twice their capacity slows the schedulers down](../overload-collapses.md) | Builds wait in one line, and admission goes by it. |
| [Builds that are accepted in an overload wait too long](../overload-waits-too-long.md) | open |
| [Thousands of builds that waited for one step crawl behind it](../builds-behind-one-step-crawl.md) | open |
| [Batch builds that waited for builders shut the line for urgent ones](../waiting-builds-shut-the-line.md) | Lower priorities do not count, and idle builds leave each user a share. |
| [A stream of small builds kept a large one in line](../small-builds-starve-the-line.md) | They count for half of its memory at most. |
| [A failed test ran again after two new epochs](../second-epoch-forgets-a-failure.md) | The builder keeps the report until the ledger has the failure for every build. |
| [A workspace step with one attempt ran twice after a failover](../large-failure-is-overtaken.md) | The cell waits for the failure's own fact. |
| [After a failover, a user failed for another's flood](../failover-shares-a-lack-of-room.md) | A lack of room is kept for nobody. |
| [Slowness was answered by moves that fed an overload](../moves-feed-the-collapse.md) | Only death takes many builds at once. |
| [A failed rerun has no event until its build ends](../failed-rerun-has-no-event.md) | open |
| [Checks stayed on a crippled follower](../checks-stay-on-a-crippled-follower.md) | Checks and builds that have moved before leave too, after the others. |
| [Hundreds of builds left a crippled follower too slowly](../builds-leave-a-crippled-follower-slowly.md) | They leave as fast as another starts them. |
