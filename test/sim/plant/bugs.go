package main

// A bug is one substitution in one file.
type bug struct {
	name       string
	file       string
	sound, bad string
	test       string // that must catch it
}

const (
	storms           = "TestStorms"
	collectingStorms = "TestCollectingStorms"
	zoneStorms       = "TestStormsOfZones"
	shareStorms      = "TestStormsOfShares"
	farmStorms       = "TestStormsOfAFullFarm"
	spotStorms       = "TestStormsOfSpotBuilders"
	upgradeStorms    = "TestStormsOfAnUpgrade"
	overflowStorms   = "TestStormsOfOverflowingBuilds"
	releaseStorms    = "TestStormsOfTestsAndReleases"
	retryStorms      = "TestStormsOfRetries"
	divisionStorms   = "TestStormsOfDivisions$"
	severalCells     = "TestStormsOfSeveralCells"
	roamingCells     = "TestStormsOfARoamingCell"
	movingPartitions = "TestStormsOfMovingPartitions"
)

// Files under test/sim stand in for code that the simulator does not run.
var bugs = []bug{
	{
		"a dropped waiter (its builder was lost)", "internal/dispatcher/board.go",
		"default:\n\t\tbd.enqueue(t)", "default:\nbd.setState(t, idle)",
		storms,
	},
	{
		"a dropped waiter (it joined a running step)", "internal/dispatcher/board.go",
		"t.listed = append(t.listed, joiner)",
		"if t.state != running { t.listed = append(t.listed, joiner) }",
		storms,
	},
	{
		"a dropped waiter (it joined a guess, which has ended)", "internal/dispatcher/guess.go",
		"if t.isGuessed() && len(t.guesses) == 0 {", "if t.state == running && len(t.guesses) == 0 {",
		"TestStormsOfSpeculation",
	},
	{
		"a chain of selections cut short", "internal/evaluator/graph/reference.go",
		"value != nil && i < len(reference.Selections)", "value != nil && i < min(len(reference.Selections), 2)",
		storms,
	},
	{
		"an entry before its bytes (reported while they are stored)", "test/sim/job.go",
		"j.upload, err = upload(context.Background(), bundle, roots)",
		`_, j.upload = upload, &content.Upload{}
		j.builder.Go(func(t *kernel.Task) { _, _ = j.cluster.newStore(0, t).Upload(context.Background(), bundle, roots) })`,
		storms,
	},
	{
		"an entry before its bytes (one copy is enough)", "internal/membership/placement/placement.go",
		"Quorum = 2", "Quorum = 1",
		storms,
	},
	{
		"an entry before its bytes (a receipt outlives its disk)", "internal/ledger/state/rules.go",
		"return current == nil || current.GetIncarnation() != receipt.GetIncarnation()", "return current == nil",
		"TestNodeConfirmsIsWipedAndRepairsBeforeItsTwinHasTheBlob", // too narrow a window for random runs
	},
	{
		"an overwritten entry", "internal/ledger/state/rules.go",
		"switch entry := a.trace[result.ID]; {", "switch entry := (*step.Entry)(nil); {",
		storms,
	},
	{
		"a skipped fsync (the ledger's log)", "internal/ledger/raftlog/log.go",
		"return l.disk.Commit(batch, true)", "return l.disk.Commit(batch, false)",
		storms,
	},
	{
		"a skipped fsync (a cache node's pack)", "internal/cache/disk/commit.go",
		"s.addStamp(pack, stamp)\n\t\t}\n\t\treturn s.syncPack(pack)", "s.addStamp(pack, stamp)\n}\nreturn pack.flush()",
		storms,
	},
	{
		"a vote from a wiped disk", "internal/ledger/rejoin/rejoin.go",
		"return &Gate{highWater: highWater,", "return &Gate{joined: true, trusting: true, overruled: 1 << 62,",
		storms,
	},
	{
		"an old disk: a timeout ends the wait of an empty scheduler", "internal/ledger/rejoin/rejoin.go",
		"func (g *Gate) Decide(v View) {",
		`func (g *Gate) Decide(v View) {
			if !g.joined && v.Now-g.poll.began > 30*time.Second && v.most(true, Peer.inTouch) {
				g.trusting = true
				g.join(g.nextEpoch(v.Term), raftlog.Position{})
			}`,
		movingPartitions,
	},
	{
		"an old disk: a copy goes unnoticed", "internal/ledger/provenance/provenance.go",
		"r.held.Doubt = Copied", "r.saved = false",
		movingPartitions,
	},
	{
		"an old disk: a rollback in place goes unnoticed", "internal/ledger/provenance/provenance.go",
		"found = RolledBack", "found = None",
		"TestDisksWithASignMakeNoMajority", // too rare in random runs
	},
	{
		"an old disk: a leader that is cut off refills and admits", "internal/ledger/commit/ticket.go",
		"if applied < t.Index {", "if false {",
		movingPartitions,
	},
	{
		"an old disk: any majority of the witnesses is believed", "internal/ledger/rejoin/poll.go",
		"return refilled >= needed || vouching > needed ||", "return refilled >= needed || p.count(has) >= needed ||",
		"TestAWitnessWithoutItsDiskVouchesForNothing", // too rare in random runs
	},
	{
		"an old disk: rot in the log passes for a torn write", "internal/ledger/disk/watermark.go",
		"for _, run := range runs {", "for _, run := range runs[:0] {",
		"TestStormsOfRottingLogs",
	},
	{
		"a second founding: a permit that comes with the node's file", "internal/ledger/replica/joining.go",
		"j.covers(j.store.Origin.Permit())", "j.covers(cluster.PermitFound)",
		"TestStormsOfUnmountedVolumes",
	},
	{
		"an acceptance before its commit", "internal/leader/submit.go",
		"l.submissions[l.serial] = s", "s.reply(Submitted{Verdict: state.Recorded})",
		storms,
	},
	{
		"a follower's receipt that nobody checks", "internal/leader/evaluators.go",
		"!shard.Current(l.config.Ledger, report.Receipts)", "false",
		"TestFollowerReliesOnAReceiptThatItCannotKnowIsStale",
	},
	{
		"a want that is not restated", "internal/evaluator/shard/restate.go",
		"again = append(again, unsentWant{held: w.held, remaining: time.Duration(w.remaining)})",
		"_ = time.Duration(w.remaining)",
		storms,
	},
	{
		"an evicted build that sleeps for ever", "internal/evaluator/shard/build.go",
		"b.answered = b.evicted; b.evicted &&", "false &&",
		storms,
	},
	{
		"a repair before its incarnation is confirmed", "internal/leader/registrar.go",
		"r.ledger.Confirm(Durable, func() { r.confirm(started.GetNode(), started.GetIncarnation()) })",
		"r.confirm(started.GetNode(), started.GetIncarnation())",
		"TestLedgerForgetsThatAWipedNodeHasStarted",
	},
	{
		"a drain that takes the others' word", "internal/cache/repair/plan.go",
		"return s.Vacated", "return true",
		"TestADrainedNodeVouchesForItsBlobs",
	},
	{
		"a removal before the others have their share", "internal/cache/repair/plan.go",
		"!f.swept && !excused", "!f.scanned && !excused",
		"TestADeadNodeIsRemovedOnlyOnceItsBlobsHaveTwoCopies",
	},
	{
		"a removal of a wiped node's silent twin", "internal/leader/cachedrain.go",
		"h.Starts(name) > 1", "false",
		"TestASilentNodeIsNotRemovedWhileAWipedOneMayNeedIt",
	},
	{
		"a removal of a wiped node before its dead twin", "internal/leader/cachedrain.go",
		"return h.awaitedLeaver()", `return ""`,
		"TestAWipedNodeIsNotRemovedBeforeItsDeadTwin",
	},
	{
		"a removal before what a wiped node recovered has spread", "internal/leader/cachedrain.go",
		"return h.awaitedHeir(name)", `return ""`,
		"TestASilentNodeIsNotRemovedUntilWhatAWipedOneRecoveredHasSpread",
	},
	{
		"a census that counts a draining node", "internal/cache/repair/plan.go",
		"cluster.Members{Caches: p.Peers}.ServingCaches()", "p.Peers",
		"TestAWipedStandInDoesNotCountADrainingNodesCopies",
	},
	{
		"silence that is taken for absence", "internal/cache/quorum/round.go",
		"r.repliesOf(blob)[node] = reply", "r.repliesOf(blob)[node] = min(reply, No)",
		storms,
	},
	{
		"a presumed miss that fails a build", "internal/evaluator/retain/recover.go",
		"return l.presumption.Made.Load()", "return false",
		"TestSilentHolderIsWaitedFor",
	},
	{
		"an evaluation that is evicted while it waits for a rerun", "internal/evaluator/shard/build.go",
		"e.reran = e.reran || w.Rerun", "e.reran = false",
		"TestChecksThatDoNotFitInMemoryTogetherAllEnd",
	},
	{
		"a mark on the uploader's word", "internal/cache/marks/prove.go",
		"isTree && !broken[tree]", "isTree || broken[tree]",
		"TestFalseClaimThatTreesAreWholeFailsNoBuild",
	},
	{
		"a round that never widens", "internal/cache/quorum/round.go",
		"r.spares+1, true", "r.spares, true",
		"TestWriteGetsPastThreeSilentNodes",
	},
	{
		"a hit that is not retained", "internal/evaluator/graph/resolve.go",
		"if result.Retained.Load() < rs.config.RetainedFor &&", "if false &&",
		collectingStorms,
	},
	{
		"a hit that is retained in one period for all", "internal/evaluator/retain/retain.go",
		"return ok && period >= k.retention.Period", "return ok && period > 0",
		collectingStorms,
	},
	{
		"a merge that is stored in one period for all", "internal/evaluator/retain/memo.go",
		"m.period, m.began = period, accepted\n\t\tm.graphs.Doubt()", "m.period, m.began = period, accepted",
		collectingStorms,
	},
	{
		"a skipped fsync (a stamp)", "internal/cache/disk/commit.go",
		"if len(fresh) == 0 && len(stamps) == 0 && len(g.large) == 0 {",
		"if len(fresh) == 0 && len(g.large) == 0 {\ns.raise(stamps...)",
		collectingStorms,
	},
	{
		"a repair that drops the stamp", "test/sim/repair.go",
		"Stamp: stamps[ref.Digest]", "Stamp: stamps[ref.Digest] * 0",
		collectingStorms,
	},
	{
		"a pack that is deleted with its living blobs", "internal/cache/disk/collect.go",
		"if blobs > 0 {", "if false {",
		collectingStorms,
	},
	{
		"a copy that is shed before its owners have it", "internal/cache/repair/surplus.go",
		"lacking[ref] = true", "delete(lacking, ref)",
		storms,
	},
	{
		"a horizon that passes an unfinished build", "internal/ledger/state/calendar.go",
		"first = min(first, build.GetAcceptedPeriod())", "",
		"TestBuildThatOutlastsTheRetentionTimeKeepsItsInputs",
	},
	{
		"a retention that counts from the acceptance", "internal/ledger/state/brief.go",
		"first := period.GetFirstAccepted()", "first := period.GetNumber()",
		collectingStorms,
	},
	{
		"a build that is forgotten a period early", "internal/ledger/state/calendar.go",
		"calendar.GetPeriods()[1].GetBegan() <", "calendar.GetPeriods()[0].GetBegan() <",
		collectingStorms,
	},
	{
		"a receipt that outlives its blobs", "internal/ledger/state/rules.go",
		"if receipt.Period != nil &&", "if false &&",
		"TestUploadThatWaitsOutTheRetentionTimeIsRepeated",
	},
	{
		"two receipts of one zone", "internal/membership/placement/placement.go",
		"if t.byZone {", "if false {",
		zoneStorms,
	},
	{
		"content that counts as spread at once", "internal/leader/zones.go",
		"range h.Members.HoldingCaches() {", "range h.Members.Caches[:0] {",
		"TestContentIsNotSpreadUntilItIsInTwoZones",
	},
	{
		"a list that stays spread while nodes change zones", "internal/membership/cluster/revision.go",
		"next.Spread && next.keepsZones(last)", "next.Spread && next.Zoned()",
		zoneStorms,
	},
	{
		"a writer that knows of no zones", "internal/cache/quorum/zones.go",
		`return zone == "" ||`, `return true ||`,
		zoneStorms,
	},
	{
		"a census that counts one zone twice", "internal/cache/repair/state.go",
		"p.zoned && h.Zone", "false && h.Zone",
		"TestAWipedStandInTakesBackWhatOneZoneHasTwice",
	},
	{
		"witnesses that stay in one zone", "internal/ledger/replica/change.go",
		"case len(surplus) > 0 &&", "case false &&",
		"TestWitnessesMoveIntoEveryZone",
	},
	{
		"a lost zone whose nodes wait for each other", "internal/cache/repair/plan.go",
		"|| s.Spread && len(zones) == 1", "|| false && len(zones) == 1",
		"TestALostZoneIsRemoved",
	},
	{
		"a farm: a lower priority without its tenth", "internal/dispatcher/queue/priority.go",
		"return len(c.waiting) > 0 && c.held < q.floor()", "return false",
		shareStorms,
	},
	{
		"a farm: priorities that all count alike", "internal/dispatcher/queue/priority.go",
		"case next == nil,", "case next == nil, c.held < next.held,",
		shareStorms,
	},
	{
		"a farm: a batch step that is never stopped", "internal/dispatcher/preempt.go",
		"MaxPreemptions = 2", "MaxPreemptions = 0",
		shareStorms,
	},
	{
		"a farm: a stop within the tenth", "internal/dispatcher/queue/priority.go",
		"return q.class(priority).held - q.floor()", "return q.class(priority).held",
		shareStorms,
	},
	{
		"a farm: a third stop", "internal/dispatcher/preempt.go",
		"MaxPreemptions = 2", "MaxPreemptions = 3",
		"TestStormsOfStops",
	},
	{
		"a farm: a backup before its time", "internal/dispatcher/backup.go",
		"case a.began == 0 || past.Runs == 0:\n\t\treturn false", "case a.began == 0 || past.Runs == 0:\nreturn true",
		farmStorms,
	},
	{
		"a farm: a second backup", "internal/dispatcher/backup.go",
		"!t.backedUp && !t.rerun && len(t.attempts) == 1", "!t.rerun",
		farmStorms,
	},
	{
		"a farm: memory that is not set aside", "internal/dispatcher/assign.go",
		"a.memory = size.Memory", "a.memory = 0",
		farmStorms,
	},
	{
		"a farm: a step that gets no more memory", "internal/dispatcher/report.go",
		"d.giveMore(t, a, report):", "false:",
		farmStorms,
	},
	{
		"a farm: a drained builder that gets steps", "internal/dispatcher/fleet/pool.go",
		"|| b.draining ||", "||",
		farmStorms,
	},
	{
		"a farm: an attempt too few", "internal/dispatcher/failures.go",
		"t.failed <= w.retries", "t.failed < w.retries",
		farmStorms,
	},
	{
		"a farm: an attempt too many", "internal/dispatcher/task.go",
		"int(w.attempts) - 1", "int(w.attempts)",
		farmStorms,
	},
	{
		"a farm: a builder that leaves and counts as dead", "internal/dispatcher/losses.go",
		"if t.handBacks += count(!a.repeats);", "if t.losses++;",
		spotStorms,
	},
	{
		"overflow: a wait for rest without bound", "internal/owner/rest.go",
		"b.heldBack == roomPatience", "false",
		overflowStorms,
	},
	{
		"overflow: adopted steps that have no owner", "internal/dispatcher/takeover.go",
		"ls.goByOwners()", "",
		overflowStorms,
	},
	{
		"overflow: adopted batch steps that never give way", "internal/dispatcher/owner.go",
		"a.share == nil &&", "false &&",
		overflowStorms,
	},
	{
		"overflow: a larger builder that is overlooked while away", "internal/dispatcher/fleet/size.go",
		"!f.isLongGone(b)", "b.Pool != nil",
		overflowStorms,
	},
	{
		"overflow: a bound for one step that is ignored", "internal/dispatcher/fleet/builder.go",
		"state.GetStepMemory()", "0",
		overflowStorms,
	},
	{
		"overflow: attempts that a failover forgets", "internal/dispatcher/counts.go",
		"int(row.GetFailedRuns())", "0",
		overflowStorms,
	},
	{
		"overflow: a last failure that a failover forgets", "internal/cell/builds.go",
		"return b != nil &&", "return false &&",
		overflowStorms,
	},
	{
		"pins: a list that lacks a blob", "internal/evaluator/shard/pins.go",
		"StoreList(ctx, found.Blobs)", "StoreList(ctx, found.Blobs[1:])",
		releaseStorms,
	},
	{
		"pins: a pin that is lost for no reason", "internal/evaluator/shard/pins.go",
		"r.gone || !listedWhole", "true",
		releaseStorms,
	},
	{
		"pins: a pin that stops collection", "test/sim/pins.go",
		"renewed != nil {", "renewed == pin {",
		releaseStorms,
	},
	{
		"a farm: too few hand-backs", "internal/dispatcher/losses.go",
		"MaxHandBacks = 20", "MaxHandBacks = 10",
		spotStorms,
	},
	{
		"a farm: a build that waits for the last release's builders", "internal/dispatcher/restart.go",
		"if t.state != parked || rs.now-t.since < strandedAfter ||", "if true ||",
		upgradeStorms,
	},
	{
		"a farm: a builder that runs steps of another behaviour", "test/sim/builder.go",
		"l.table.SetImage(l.image[:])", "l.table.SetImage(image[:])",
		upgradeStorms,
	},
	{
		"a farm: an evaluator that takes no later behaviour", "internal/evaluator/record.go",
		">= step.LastBehaviour", "== step.LastBehaviour",
		upgradeStorms,
	},
	{
		"cells: wants that a new epoch never hears of", "internal/evaluator/shard/shard.go",
		"if orders.Restate != nil {", "if false {",
		roamingCells,
	},
	{
		"owners: one that keeps its builds though it cannot reach a cell", "internal/leader/evaluators.go",
		"return e.load.CellSilence >= cutAfter &&", "return false &&",
		"TestBuildsLeaveAnOwnerThatIsCutFromACell",
	},
	{
		"owners: a result that is held back with the statuses", "internal/owner/shardnews.go",
		"	if ends {", "	if ends && was != nil {",
		storms,
	},
	{
		"owners: a deaf one that keeps its builds while the leader is busy", "internal/leader/evaluators.go",
		" && l.standstill(e) < limit", " && limit > 0",
		"TestBuildsLeaveADeadFollowerOfABusyLeader",
	},
	{
		"cells: a message that overtakes the ledger", "internal/message/inbox.go",
		" && in.held[0].applied() <= applied", "",
		roamingCells,
	},
	{
		"cells: two epochs that give the same names to leases", "internal/message/epoch.go",
		"return e.Number << serialBits", "return 0",
		roamingCells,
	},
	{
		"cells: a new epoch that stops steps before builds have stated their wants", "internal/cell/cell.go",
		"c.builds.wantsPending > 0", "false",
		"TestStepsOutlastAnEpochWhileTheirBuildsAreSilent",
	},
	{
		"division: a lease that stays with its builder's cell", "internal/dispatcher/lend.go",
		"if home != nil && home.loans[name] == nil &&", "if false && home != nil && home.loans[name] == nil &&",
		divisionStorms,
	},
	{
		"division: a cell that hands out steps before the others have greeted it", "internal/dispatcher/peers.go",
		"return !p.heard }", "return false }",
		divisionStorms,
	},
	{
		"division: a greeting before the builders are back", "internal/dispatcher/lend.go",
		"(len(p.restating) > 0 || d.Fleet.Expected() > 0)", "false",
		divisionStorms,
	},
	{
		"division: builders that the ledger leaves in their old cells", "internal/ledger/state/cells.go",
		"if !moved {", "if true || !moved {",
		divisionStorms,
	},
	{
		"division: counts that name no route", "internal/dispatcher/counts.go",
		"Route: uint64(c.route),", "",
		"TestAStepKeepsItsAttemptsThroughDivisions",
	},
	{
		"division: a builder that moves with its steps", "internal/dispatcher/fleet/moving.go",
		"case f.workSource.Leases(b) == 0:", "case true:",
		"TestABuilderMovesOnlyOnceItsStepsHaveEnded",
	},
	{
		"division: a spread command that stays in one cell", "internal/route/route.go",
		"	if t.Spreads(key) {", "	if false {",
		"TestACommandThatFillsItsCellIsSpread",
	},
	{
		"loans: room that is not counted", "internal/dispatcher/lend.go",
		"	l.room.occupy(size.Slots)", "",
		severalCells,
	},
	{
		"loans: a loss of which the home cell never hears", "internal/dispatcher/lend.go",
		"l.home.message().Lost = append(l.home.message().Lost, lost)", "",
		severalCells,
	},
	{
		"loans: a stop of which the home cell never hears", "internal/dispatcher/borrow.go",
		"range loans.Stopped {", "range loans.Stopped[:0] {",
		"TestBatchStepsMakeWayOnBorrowedBuildersToo",
	},
	{
		"loans: no builder, though another cell has one", "internal/dispatcher/borrow.go",
		"return !t.lent && slices.ContainsFunc(ep.peers,", "return false && slices.ContainsFunc(ep.peers,",
		severalCells,
	},
	{
		"hosts: facts that the last leader lost are not sent again", "internal/cell/leader.go",
		"range l.unapplied {", "range l.unapplied[:0] {",
		"TestCellsOnFollowersOutlastTheLeader",
	},
	{
		"hosts: an epoch that goes on after its post has gone", "internal/cell/cell.go",
		"c.over = c.config.Lasting && int(fact.CellPosted.GetCell()) == c.config.Number", "",
		"TestAReplacedEpochEndsAsSoonAsItReadsThat",
	},
	{
		"hosts: a new epoch with the number of one that has lasted", "internal/leader/cell.go",
		"if !inUse && (number > 0 || len(cs.all) == 1) {", "if number = 1; inUse || true {",
		severalCells,
	},
	{
		"hosts: a cell that stays though its ledger lags", "internal/leader/hosts.go",
		"case l.now-c.caughtUp > hostPatience && !l.lagsLikeAll(c) && mayMove(c.caughtUp):", "case false:",
		"TestACellLeavesAHostInTrouble",
	},
	{
		"hosts: a cell that stays though it is cut from others", "internal/leader/hosts.go",
		"case c.cutFor > cutPatience && mayMove(l.now-c.cutFor):", "case false:",
		"TestACellLeavesAHostInTrouble",
	},
	{
		"a retry: it replaces a build that still runs", "internal/ledger/state/keys.go",
		"present.State() == wire.StateFailed", "present.State() != wire.StateSucceeded",
		retryStorms,
	},
	{
		"a retry: its own repeat replaces its build", "internal/ledger/state/keys.go",
		"case fact.GetAgain() != 0 && build.GetAgain() == fact.GetAgain():", "case false:",
		retryStorms,
	},
	{
		"a retry: the key goes back to its first build", "internal/ledger/state/keys.go",
		"build.GetAcceptedIndex() > present.GetAcceptedIndex(), present == nil", "present == nil",
		retryStorms,
	},
	{
		"a retry: two in one batch do not see each other", "internal/ledger/state/keys.go",
		"if id, written := newRows[key]; written {", "if id, written := newRows[key]; written && false {",
		retryStorms,
	},
}
