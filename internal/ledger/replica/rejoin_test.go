package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/ledger/backup"
	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/ledger/store"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// mostOfAMinute is a little less than the time for which a majority looks for a node that knows better.
const mostOfAMinute = 980

func (n *node) expectProblem(parts ...string) {
	n.Helper()
	problem := n.replica.Problems()[n.name]
	for _, part := range parts {
		if !strings.Contains(problem, part) {
			n.Errorf("%s says %q, without %q", n.name, problem, part)
		}
	}
}

func (n *node) overrule() {
	n.input(func(r *replica.Replica) {
		_, err := r.Overrule(true)
		n.must(err)
	})
}

// The signs by which a node's own disk gives itself away.
var signs = map[string]func(n *node, image *vfs.MemFS){
	"was empty": func(n *node, _ *vfs.MemFS) { n.restartOn(vfs.NewCrashableMem()) },
	"is a copy": func(n *node, image *vfs.MemFS) {
		n.machine.CopyFiles()
		n.restartOn(image)
	},
	"is older than what this machine last wrote": func(n *node, image *vfs.MemFS) {
		machine := n.machine
		n.crashTo(image)
		n.machine = machine
		n.start()
	},
	"was damaged": func(n *node, image *vfs.MemFS) {
		n.crashTo(image)
		n.rewrite("../provenance", func(data []byte) []byte { return data[1:] })
		n.start()
	},
}

// No witness that is in reach knows of the newest entries, so the sign alone must hold the node back.
func TestDiskInDoubtHasNoVoteWhileAPartitionMoves(t *testing.T) {
	for _, size := range []int{3, 5} {
		for sign, loseDisk := range signs {
			t.Run(fmt.Sprint(size, " ", sign), func(t *testing.T) {
				t.Parallel()
				g := newGroup(t, size, 1, longLog)
				leader := g.leaderAmong(g.nodes)
				g.converge()
				stale, informed := g.others(leader)[:size/2], g.others(leader)[size/2:]
				victim, image := informed[0], informed[0].image()
				for _, n := range stale {
					n.side = 1
				}
				g.deaf = func(n *node, witness int) bool { return witness == 2 && n.side == 0 || witness == 0 && n.side == 1 }
				leader.record(3)

				victim.side = 1
				g.openWitness(1, vfs.NewMem())
				g.deaf = func(n *node, witness int) bool { return (witness == 0) != (n.side == 0) }
				loseDisk(victim, image)
				g.expectNoLeaderAmong(append(stale, victim))
				victim.restartOn(victim.image())
				g.expectNoLeaderAmong(append(stale, victim))
				victim.expectProblem("its disk "+sign, leader.name, "cache-1")
				g.converge()
			})
		}
	}
}

func TestPeerThatSawMoreContradictsADisk(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	image := second.image()
	g.drop = func(from, to *node, _ *wire.LedgerMessage) bool { return from == leader && to == third }
	g.deaf = func(n *node, _ int) bool { return n != leader }
	leader.record(3)
	g.run(4)
	leader.paused = true
	second.restartOn(image)
	g.expectNoLeaderAmong(g.others(leader))
	second.expectProblem("another scheduler saw")
	g.converge()
}

func TestWitnessesWordOutlastsARestart(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	image := second.image()
	third.side = 1
	leader.record(3)
	leader.paused, third.side = true, 0
	second.restartOn(image)
	g.run(20)
	clear(g.witnesses)
	for _, n := range g.others(leader) {
		n.restartOn(n.image())
	}
	g.expectNoLeaderAmong(g.others(leader))
	g.converge()
}

func TestLeaderThatIsCutOffRefillsNoWitnessAndAdmitsNobody(t *testing.T) {
	g, old, second, _ := trio(t, longLog)
	old.side, old.paused = 1, true
	g.deaf = func(n *node, witness int) bool { return n.side == 1 && witness != 0 }
	g.leaderAmong(g.others(old)).record(3)
	g.deaf = func(n *node, witness int) bool { return (n.side == 1) != (witness == 0) }
	g.openWitness(0, vfs.NewMem())
	second.side, old.paused = 1, false
	second.restartOn(vfs.NewCrashableMem())
	lost := old.propose()
	if g.run(200); g.witnesses[0].Vouches() || second.synced() || old.indexOf(lost) != 0 {
		t.Errorf("the witness vouches: %t; the node is synced: %t; the result has index %d", g.witnesses[0].Vouches(), second.synced(), old.indexOf(lost))
	}
	if g.converge(); !g.witnesses[0].Vouches() {
		t.Error("the witness was never refilled")
	}
}

func TestReplacedMachineAndWipedOnesFormNoGroup(t *testing.T) {
	g, _, _, _ := trio(t, longLog)
	founders := slices.Clone(g.nodes)
	founders[2].side = 1
	g.deaf = func(n *node, witness int) bool { return (n.side == 1) != (witness == 2) }
	for _, i := range []int{2, 1} {
		g.join()
		g.change(ledgertest.AddCache(len(g.witnesses)))
		g.await("a new witness", func() bool { return len(g.newest().Witnesses) == 4 })
		g.change(ledgertest.Remove(founders[i].name))
		g.change(ledgertest.Remove(fmt.Sprint("cache-", i+1)))
	}
	g.leaderAmong(g.members()).record(3)
	g.deaf = func(n *node, witness int) bool { return (n.side == 1) != (witness < 3) }
	for i, n := range founders[:2] {
		n.side = 1
		g.openWitness(i, vfs.NewMem())
		n.restartOn(vfs.NewCrashableMem())
	}
	g.expectNoLeaderAmong(founders)
	g.converge()
}

func TestFirstStartNeedsEveryNode(t *testing.T) {
	g := newGroup(t, 3, 1, longLog)
	last := g.witnesses[2]
	g.witnesses[2] = nil
	g.expectNoLeaderAmong(g.nodes)
	g.nodes[0].expectProblem("waits for cache-3")
	g.witnesses[2] = last
	g.converge()
}

func TestClusterWhoseDisksWereAllCopiedStartsWithPermits(t *testing.T) {
	g, _, _, _ := trio(t, longLog)
	g.each((*node).crash)
	for i, n := range g.nodes {
		n.machine.CopyFiles()
		g.openWitness(i, vfs.NewMem())
		n.start()
	}
	g.expectNoLeaderAmong(g.nodes)
	g.permit = cluster.PermitMove
	g.converge()
}

func TestMovedDisksGoOnOnlyIfMostHoldTheLedger(t *testing.T) {
	for _, emptied := range []int{1, 2} {
		g, _, _, _ := trio(t, longLog)
		g.each((*node).crash)
		for i, n := range g.nodes {
			if n.machine.CopyFiles(); i < emptied {
				n.crashTo(vfs.NewCrashableMem())
			}
			g.openWitness(i, vfs.NewMem())
			n.start()
		}
		if g.permit = cluster.PermitMove; emptied == 1 {
			g.converge()
		} else {
			g.expectNoLeaderAmong(g.nodes)
		}
	}
}

func TestMajorityLooksAroundAndThenGoesOnWithoutWitnesses(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	clear(g.witnesses[:2])
	third.crash()
	second.restartOn(second.image())
	ticks := g.await("the leader to step down", func() bool { return !leader.leads() })
	second.expectProblem("waits up to", third.name, "cache-1")
	g.expectNoLeaderFor(mostOfAMinute-ticks, g.nodes)
	g.run(patience - mostOfAMinute)
	if !leader.leads() && !second.leads() {
		t.Fatal("a majority has no leader after a minute")
	}
	leader = g.leaderAmong(g.nodes)
	leader.propose()
	g.run(200)
	if err := leader.assure(commit.Durable); err != nil {
		t.Errorf("the end of a build would not be told: %v", err)
	}
	if err := leader.assure(commit.Witnessed); !errors.Is(err, commit.ErrUnconfirmed) {
		t.Errorf("an acceptance got %v", err)
	}
}

func TestRestartBesideADeadNodeCausesNoElection(t *testing.T) {
	g := newGroup(t, 5, 1, longLog)
	leader := g.leaderAmong(g.nodes)
	g.converge()
	clear(g.witnesses)
	followers := g.others(leader)
	followers[0].crash()
	followers[1].restartOn(vfs.NewCrashableMem())
	if ticks := g.await("the wiped node", followers[1].synced); ticks > 10 || len(g.leaders) != 1 {
		t.Errorf("it took %d ticks and %d leaders", ticks, len(g.leaders))
	}
}

func TestOperatorOverrulesAWait(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	third.side = 1
	leader.record(3)
	clear(g.confirmed)
	leader.crash()
	second.restartOn(vfs.NewCrashableMem())
	g.run(20)
	if _, err := second.replica.Overrule(true); err == nil {
		t.Error("a minority was overruled")
	}
	third.side = 0
	g.run(20)
	report, err := second.replica.Overrule(false)
	if g.must(err); report.GetHighWater().GetIndex() == 0 || !slices.Equal(report.GetSilent(), []string{leader.name}) {
		t.Errorf("the report is %v", report)
	}
	g.expectNoLeaderAmong(g.nodes)
	second.overrule()
	third.overrule()
	if next := g.leaderAmong(g.nodes); next != third {
		t.Error("the longest log did not win")
	}
	third.record(1)
	if g.converge(); leader.replica.Forks() != 1 {
		t.Error("the history that was given up is not kept")
	}
}

func TestBackupNeverOverrulesALedger(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		g, leader, second, _ := trio(t, longLog)
		snapshot, err := leader.replica.State().Snapshot()
		g.must(err)
		var file bytes.Buffer
		g.must(backup.Write(&file, snapshot, ""))
		snapshot.Close()
		leader.record(3)
		if second.crashTo(vfs.NewCrashableMem()); restarts {
			g.each((*node).crash)
		}
		g.must(backup.Restore(second.fs, "/ledger", &file))
		g.emptyOnceItStaysOut(second, 1, "it holds a backup")
		g.converge()
	}
}

func TestTableThatCannotBeReadIsDamage(t *testing.T) {
	for _, failing := range []errorfs.OpKind{errorfs.OpOpen, errorfs.OpFileReadAt} {
		g, leader, second, _ := trio(t, longLog)
		second.restartOn(second.image()) // writes a table
		g.converge()
		second.crash()
		second.fault = func(op errorfs.Op) error {
			if _, err := second.fs.Stat("/ledger/damaged"); err != nil && op.Kind == failing && strings.HasSuffix(op.Path, ".sst") {
				return syscall.EIO
			}
			return nil
		}
		second.start()
		leader.record(3)
		g.converge()
		if _, err := second.fs.Stat("/ledger/damaged"); err != nil {
			t.Errorf("nothing was set aside: %v", err)
		}
	}
}

// The model checker found this. Two of four witnesses meet every majority of the four, but not of the three that follow.
func TestHalfOfAnOldListsWitnessesVouchForNothing(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	g.change(ledgertest.AddCache(3))
	g.await("a fourth witness", func() bool { return len(g.newest().Witnesses) == 4 && leader.replica.Changes.Settled() })
	g.run(20)
	g.must(leader.offer(ledgertest.Remove("cache-3")))
	g.settle()
	image := second.image() // with the fact, but the list before it
	third.side = 1
	g.deaf = func(n *node, witness int) bool {
		return len(g.newest().Retired) > 0 && (n.side == 1) != (witness == 1 || witness == 2)
	}
	g.change(ledgertest.Remove("cache-3"))
	leader.record(3)
	second.side = 1
	second.restartOn(image)
	g.expectNoLeaderFor(mostOfAMinute, g.others(leader))
	g.converge()
}

func TestEntryThatOnlyADiskInDoubtHasHoldsNobodyBack(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	leader.side = 1
	leader.propose()
	g.each((*node).crash)
	leader.machine.CopyFiles()
	g.converge()
}

func TestWholeClusterTakesItsDisksToNewCredentials(t *testing.T) {
	g, _, _, _ := trio(t, longLog)
	g.each((*node).crash)
	for i, n := range g.nodes {
		n.machine.Authority, g.permit = "new", cluster.PermitFound
		g.openWitness(i, vfs.NewMem())
	}
	g.converge()
	g.each(func(n *node) {
		if n.replica.Forks() > 0 {
			t.Errorf("%s gave up its store", n.name)
		}
	})
}

// The other cluster has the same terms, and a longer log.
func TestDiskOfAnotherClusterIsGivenUpOrRefused(t *testing.T) {
	other, source, _, _ := trio(t, longLog)
	other.results = 1000
	source.record(10)
	g, _, second, _ := trio(t, longLog)
	second.crashTo(source.image())
	second.machine.Authority = "this"
	g.emptyOnceItStaysOut(second, other.results, "is not that of")
	if g.converge(); second.indexOf(other.results) != 0 {
		t.Error("the two clusters' ledgers were mixed")
	}

	other.change(ledgertest.AddCache(3))
	second.crashTo(source.image())
	config := replica.Config{Name: second.name, Members: second.file, Store: store.Config{Machine: &second.machine, FS: second.fs, Dir: "/ledger"}}
	config.Clock = &second.machine
	if _, err := replica.Open(config, source); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("with that cluster's later list of members, it opened with %v", err)
	}
}

func TestABusyNodeCountsDroppedTicksWhileItLooksAroundButNoPause(t *testing.T) {
	g, leader, second, _ := toldWithoutWitnesses(t)
	second.restartProcess()
	lag := func(by time.Duration) {
		for _, n := range g.others(leader) {
			n.input(func(r *replica.Replica) { r.Lag(by) })
		}
	}
	g.expectNoLeaderFor(20, g.others(leader))
	lag(time.Hour)
	for range (mostOfAMinute - 40) / 4 {
		g.expectNoLeaderFor(1, g.others(leader))
		lag(3 * replica.TickInterval)
	}
	if ticks := g.await("a leader", func() bool { return slices.ContainsFunc(g.nodes, (*node).leads) }); ticks > 100 {
		t.Errorf("it took %d ticks more", ticks)
	}
	g.converge()
}
