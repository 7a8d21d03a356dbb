package replica_test

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/provenance"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// behind returns a group whose leader needs the vote of a stopped follower, which needs a checkpoint.
func behind(t *testing.T) (g *group, leader, follower *node) {
	g, leader, follower, third := trio(t, shortLog)
	follower.crash()
	g.run(20) // until then the log is kept for it
	leader.record(100)
	third.crash()
	return g, leader, follower
}

func TestBadCheckpointCostsAFollowerNothing(t *testing.T) {
	g, _, follower := behind(t)
	var first uint64
	g.drop = func(_, _ *node, message *wire.LedgerMessage) bool {
		if chunk := message.GetChunk(); chunk != nil && (first == 0 || first == chunk.GetId()) {
			first = chunk.GetId()
			clear(chunk.GetData())
		}
		return false
	}
	follower.start()
	if g.await("the follower", follower.synced); first == 0 {
		t.Error("no checkpoint was sent")
	}
	g.leaderAmong(g.nodes).record(1)
}

func TestRotInALeadersTableDoesNotSpread(t *testing.T) {
	g, leader, follower, third := trio(t, shortLog)
	follower.crash()
	g.run(20) // until then the log is kept for it
	leader.record(100)
	leader.restartProcess() // writes a table
	g.await("the leader", leader.synced)
	for g.leaderAmong(g.nodes) != leader {
		third.input(func(r *replica.Replica) { r.Election.HandOver() })
		g.run(20)
	}
	names, err := leader.fs.List("/ledger/store")
	g.must(err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".sst") }) {
		if file, err := leader.fs.Open("/ledger/store/" + name); err == nil { // or else it has been compacted
			g.must(file.Close())
			file, err = leader.fs.OpenReadWrite("/ledger/store/"+name, vfs.WriteCategoryUnspecified)
			g.must(err)
			_, err = file.WriteAt([]byte("rot!"), 10)
			g.must(errors.Join(err, file.Close()))
		}
	}
	follower.start()
	g.await("the follower", func() bool {
		if problem := follower.replica.Problems()[follower.name]; strings.Contains(problem, "damaged") {
			t.Fatal(problem)
		}
		return follower.synced()
	})
	if _, err := follower.fs.Stat("/ledger/damaged"); err == nil {
		t.Error("the follower has set a store aside")
	}
	g.converge()
}

func TestLossOfPowerWhileACheckpointIsSwappedInLeavesAStore(t *testing.T) {
	g, _, follower := behind(t)
	var mu sync.Mutex
	var images []*vfs.MemFS
	fs := follower.fs
	follower.fault = func(op errorfs.Op) error {
		mu.Lock() // against Pebble's background work
		defer mu.Unlock()
		if op.Kind == errorfs.OpRename || op.Kind == errorfs.OpRemoveAll {
			images = append(images, fs.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	}
	follower.start()
	g.await("the follower", follower.synced)
	follower.crash()
	if follower.fault = nil; len(images) == 0 {
		t.Fatal("nothing was swapped in")
	}
	follower.side = 1
	g.settle()
	for i, image := range images {
		follower.restartOn(image)
		if follower.replica.State().Applied() == 0 {
			t.Errorf("image %d has no ledger", i)
		}
	}
}

func TestCheckpointCrossesASlowLinkAboutOnce(t *testing.T) {
	const bytesPerTick = 16 << 10
	g, leader, follower, _ := trio(t, shortLog)
	for number := range 40 {
		fact, noise := ledgertest.Result(1000+number, "x"), make([]byte, 100<<10)
		for i := range noise {
			noise[i] = byte(g.random.Uint32())
		}
		fact = &wire.Fact{Kind: &wire.Fact_BuildAccepted{BuildAccepted: &wire.BuildAccepted{Id: fact.String(), Request: &wire.BuildRequest{User: noise}}}}
		leader.input(func(r *replica.Replica) { r.Lead.Propose(r.Lead.Term(), replica.Encode(fact)) })
		g.settle()
	}
	var offered, sent int64
	free := 0 // the tick at which the link is
	g.drop = func(from, to *node, message *wire.LedgerMessage) bool {
		if offer := message.GetOffer(); offer != nil && offered == 0 {
			for _, file := range offer.GetFiles() {
				offered += file.GetSize()
			}
		}
		if size := len(message.GetChunk().GetData()); size > 0 {
			sent, free = sent+int64(size), max(free, g.now)+size/bytesPerTick
			g.events = append(g.events, event{free, func() { to.input(func(r *replica.Replica) { r.Receive(from.id, message) }) }})
			return true
		}
		return false
	}
	follower.restartOn(vfs.NewCrashableMem())
	g.await("the follower", func() bool { return follower.synced() || sent > 2*offered })
	if offered < 1<<20 || sent > 2*offered {
		t.Errorf("%d bytes were sent for a checkpoint of %d", sent, offered)
	}
}

func TestRestartBesideAFollowerThatCannotCatchUp(t *testing.T) {
	g := newGroup(t, 5, 1, shortLog)
	leader := g.leaderAmong(g.nodes)
	leader.record(100)
	down, full, restarted := g.others(leader)[0], g.others(leader)[1], g.others(leader)[2]
	g.drop = func(_, to *node, message *wire.LedgerMessage) bool { return to == full && message.GetChunk() != nil }
	full.restartOn(vfs.NewCrashableMem())
	g.run(20)
	down.crash()
	restarted.restartProcess()
	g.await("the restarted node", restarted.synced)
	g.leaderAmong(g.nodes).record(1)
}

func TestOverruleNamesANonVoterThatHasMore(t *testing.T) {
	g, _, _, _ := trio(t, longLog)
	voters := slices.Clone(g.nodes)
	g.change(func(m *cluster.Members) error {
		err := ledgertest.AddScheduler(3)(m)
		m.Find(trust.RoleScheduler, "scheduler-4").State = cluster.NonVoting
		return err
	})
	g.converge()
	g.run(20)
	for _, n := range voters {
		n.crashTo(vfs.NewCrashableMem())
	}
	g.events = nil
	g.each((*node).start)
	g.run(100)
	if _, err := voters[0].replica.Overrule(true); err == nil || !strings.Contains(err.Error(), "scheduler-4 has the longest") {
		t.Fatalf("got %v", err)
	}
	voters[0].machine.CopyFiles()
	voters[0].restartOn(g.nodes[3].image())
	g.run(100)
	for _, n := range voters {
		n.overrule()
	}
	g.converge()
}

func TestOverruleWaitsForNoLogThatHasGone(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	clear(g.confirmed)
	g.drop = func(_, _ *node, message *wire.LedgerMessage) bool { return message.GetStanding() == nil }
	second.restartOn(vfs.NewCrashableMem())
	third.restartOn(vfs.NewCrashableMem())
	g.run(20)
	leader.crash()
	g.drop = nil
	g.run(20)
	second.overrule()
	third.overrule()
	g.leaderAmong(g.nodes).record(1)
}

func TestNoVoterIsRemovedBesideOneThatHasJustFallenSilent(t *testing.T) {
	g, leader, silent, leaving := trio(t, longLog)
	silent.paused = true
	g.await("a refusal", func() bool {
		err := leader.offer(ledgertest.Remove(leaving.name))
		if err == nil {
			t.Fatal("the removal was proposed")
		}
		return errors.Is(err, replica.ErrUnsafe)
	})
	leader.record(1)
}

// Such a one answers, and passes for synced for as long as the ledger is idle.
func TestNoVoterIsRemovedBesideOneThatCanStoreNothing(t *testing.T) {
	g, leader, stuck, leaving := trio(t, longLog)
	g.run(40)
	g.drop = func(_, to *node, message *wire.LedgerMessage) bool { return to == stuck && message.GetBulk() }
	g.await("a refusal", func() bool {
		err := leader.offer(ledgertest.Remove(leaving.name))
		if err == nil {
			t.Fatal("the removal was proposed")
		}
		return errors.Is(err, replica.ErrUnsafe)
	})
	leader.record(1)
}

func TestStrayDiskLeavesNoEntryToWaitFor(t *testing.T) {
	other := newGroup(t, 3, 1, longLog) // without builds, so that its disk is given up unasked
	source := other.leaderAmong(other.nodes)
	other.run(20)
	g, _, second, _ := trio(t, longLog)
	second.crashTo(source.image())
	origin, err := provenance.Open(second.fs, "/ledger", &source.machine)
	g.must(err)
	g.must(origin.SetHighWater(provenance.HighWater{Position: raftlog.Position{Term: 1 << 40, Index: 1}})) // of no identity, as an earlier version wrote it
	second.machine.Authority = "this"
	g.converge()
}

func TestAStoppedNonVoterDelaysARestartOfAllVotersByLessThanAMinute(t *testing.T) {
	g, _, _, _ := trio(t, longLog)
	voters := slices.Clone(g.nodes)
	g.change(func(m *cluster.Members) error {
		err := ledgertest.AddScheduler(3)(m)
		m.Find(trust.RoleScheduler, "scheduler-4").State = cluster.NonVoting
		return err
	})
	g.converge()
	g.each((*node).crash)
	g.events = nil
	for _, n := range voters {
		n.start()
	}
	g.expectNoLeaderFor(mostOfAMinute, voters) // it may hold what they forgot
	if ticks := g.await("a leader", func() bool { return slices.ContainsFunc(voters, (*node).leads) }); mostOfAMinute+ticks > patience {
		t.Errorf("it took %d ticks", mostOfAMinute+ticks)
	}
	g.converge()
}

func TestOnlyTheHostOfACellHearsOfACommitAtOnce(t *testing.T) {
	g, leader, host, other := trio(t, longLog)
	post := &wire.Fact{Kind: &wire.Fact_CellPosted{CellPosted: &wire.CellPost{Host: host.name}}}
	leader.input(func(r *replica.Replica) { r.Lead.Propose(r.Lead.Term(), replica.Encode(post)) })
	g.run(20)
	result := leader.propose()
	if g.settle(); host.indexOf(result) == 0 || other.indexOf(result) != 0 {
		t.Errorf("the host has it at %d, and the other follower at %d", host.indexOf(result), other.indexOf(result))
	}
}

func TestAFollowerAppliesWhatIsCommittedBeforeItSyncsLaterEntries(t *testing.T) {
	g, leader, follower, _ := trio(t, longLog)
	var first int
	var appliedBeforeSync atomic.Bool
	var watching atomic.Bool
	follower.fault = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && watching.Load() {
			appliedBeforeSync.Store(follower.replica.State().Hot(ledgertest.Step(first)) != nil)
		}
		return nil
	}
	follower.restartProcess()
	g.await("the follower", follower.synced)
	first = leader.propose()
	g.settle()
	watching.Store(true)
	leader.propose()
	g.settle()
	if watching.Store(false); !appliedBeforeSync.Load() {
		t.Error("the first result has waited for the sync of the second")
	}
}
