package replica_test

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/backup"
	"github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/raftlog"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/testkit"
)

var slipSeeds = flag.Uint64("slip-seeds", 60, "how many changes of key to try under an operator's slips")

// emptyOnceItStaysOut demands that a node keeps a result, and that the others' leader tells why it is out.
// It then does what that advises.
func (g *group) emptyOnceItStaysOut(n *node, result int, why string) {
	g.Helper()
	g.each((*node).start)
	leader := g.leaderAmong(g.others(n))
	g.run(100)
	if n.synced() || n.indexOf(result) == 0 {
		g.Fatalf("%s has joined, or given up its ledger", n.name)
	}
	if problem := leader.replica.Problems()[n.name]; !strings.Contains(problem, why) {
		g.Errorf("the leader says %q of %s", problem, n.name)
	}
	n.restartOn(vfs.NewCrashableMem())
}

// newKey stops all nodes, and gives them new files and the operator a permit.
func (g *group) newKey(name string) {
	g.each(func(n *node) {
		n.crash()
		n.machine.Authority = name
	})
	g.events = nil
	clear(g.leaders)
	g.emptyWitnesses()
}

func (n *node) backUp() []byte {
	snapshot, err := n.replica.State().Snapshot()
	n.must(err)
	defer snapshot.Close()
	var file bytes.Buffer
	n.must(backup.Write(&file, snapshot, ""))
	return file.Bytes()
}

// The slips befall a stopped node that has its new file.
var slips = []func(n *node, saved []byte){
	func(n *node, _ []byte) { // a start with a wrong file
		right := n.machine.Authority
		n.machine.Authority = "wrong"
		n.start()
		n.crash()
		n.machine.Authority = right
	},
	func(n *node, _ []byte) { n.crashTo(vfs.NewCrashableMem()) },
	func(n *node, saved []byte) {
		n.crashTo(vfs.NewCrashableMem())
		n.must(backup.Restore(n.fs, "/ledger", bytes.NewReader(saved)))
	},
	func(n *node, _ []byte) {
		n.rewrite("../provenance", func(data []byte) []byte { return data[1:] })
		n.start()
		n.crash()
	},
}

// overruleForLongest does what the command does, and returns the node whose ledger it names, or nil after a refusal.
func (g *group) overruleForLongest(nodes []*node) (keeper *node) {
	var kept raftlog.Position
	for _, n := range nodes {
		report, err := n.replica.Overrule(false)
		g.must(err)
		if last := raftlog.PositionOf(report.GetLast()); !last.Before(kept) {
			kept, keeper = last, n
		}
	}
	for _, n := range nodes {
		if report, _ := n.replica.OverruleFor(kept.Wire(), false); report.GetRefusal() != "" || report.GetLed() {
			return nil
		}
	}
	for _, n := range nodes {
		n.input(func(r *replica.Replica) {
			_, err := r.OverruleFor(kept.Wire(), true)
			g.must(err)
		})
	}
	return keeper
}

func TestNoSlipInAChangeOfKeyLosesAResult(t *testing.T) {
	for seed := range *slipSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			changeKeyWithSlips(newGroup(t, 3, seed, longLog))
		})
	}
}

// One disk always keeps all that was confirmed, so nothing may be lost.
func changeKeyWithSlips(g *group) {
	g.converge()
	whole := g.leaderAmong(g.nodes)
	saved := whole.backUp()
	if g.random.IntN(3) == 0 { // one node misses a change
		present := g.others(g.nodes[g.random.IntN(3)])
		g.newKey("missed")
		for _, n := range present {
			n.start()
		}
		g.run(20)
		g.overruleForLongest(present)
		whole = g.leaderAmong(present)
	}
	whole.record(3)
	g.newKey("new")
	forgotten := map[*node]*vfs.MemFS{} // the directories of those that were started without
	for _, n := range g.nodes {
		if slip := g.random.IntN(len(slips) + 2); slip == 0 || slip < len(slips) && n != whole {
			slips[slip](n, saved)
		}
		if g.random.IntN(5) == 0 {
			forgotten[n] = n.image()
			n.crashTo(vfs.NewCrashableMem())
		}
	}
	for range 2 {
		for _, i := range g.random.Perm(3) {
			if n := g.nodes[i]; n.replica == nil {
				n.start()
			} else if own := forgotten[n]; own != nil {
				n.restartOn(own)
			}
			g.run(g.random.IntN(40))
		}
	}
	g.run(100)
	// The operator follows the advice of the schedulers that hold something else, and then overrules any wait.
	for _, n := range g.others(whole) {
		if problems := n.replica.Problems(); strings.Contains(problems[n.name], "backup") ||
			strings.Contains(problems[whole.name], "is not that of") && len(n.lacks()) > 0 {
			n.restartOn(vfs.NewCrashableMem())
		}
	}
	for range 2 {
		g.run(120)
		g.overruleForLongest(g.nodes)
		g.run(60)
		for _, n := range g.others(whole) {
			if strings.Contains(n.replica.Problems()[n.name], "is not that of") {
				n.restartOn(vfs.NewCrashableMem())
			}
		}
	}
	g.converge()
}

func TestANewKeyNeedsNoOverruleAfterAWrongFileOrBesideAnEmptyDisk(t *testing.T) {
	for _, slip := range slips[:2] {
		for odd := range 3 {
			g, _, _, _ := trio(t, longLog)
			g.newKey("new")
			slip(g.nodes[odd], nil)
			g.converge()
			if slices.ContainsFunc(g.nodes, func(n *node) bool { return n.replica.Forks() > 0 }) {
				t.Error("a ledger was set aside")
			}
		}
	}
}

func TestAnOverruleKeepsTheLedgerThatItNames(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	g.newKey("new")
	second.restartOn(vfs.NewCrashableMem())
	third.restartOn(vfs.NewCrashableMem())
	leader.side = 1
	leader.start()
	g.run(20)
	report, err := leader.replica.Overrule(false)
	g.must(err)
	for _, n := range g.others(leader) {
		if _, err := n.replica.OverruleFor(report.GetLast(), true); err == nil {
			t.Errorf("%s goes on without the ledger that was named", n.name)
		}
	}
	leader.side = 0
	g.expectNoLeaderFor(200, g.nodes)
	if g.overruleForLongest(g.nodes) != leader {
		t.Fatal("the overrule was refused")
	}
	g.converge()
}

// The manual says to move the store back.
func TestNoPermitFoundsOverLedgersThatWereSetAsideAndTheyCanBeTakenBack(t *testing.T) {
	g, _, _, _ := trio(t, longLog)
	g.newKey("new")
	g.each(func(n *node) {
		g.must(disk.MakeDir(n.fs, "/ledger/fork-1-1"))
		g.must(n.fs.Rename("/ledger/store", "/ledger/fork-1-1/store"))
		g.must(disk.SyncDir(n.fs, "/ledger/fork-1-1"))
		n.start()
	})
	g.expectNoLeaderFor(200, g.nodes)
	g.each(func(n *node) {
		n.crash()
		g.must(n.fs.RemoveAll("/ledger/store"))
		g.must(n.fs.Rename("/ledger/fork-1-1/store", "/ledger/store"))
		n.start()
	})
	g.run(20)
	g.overruleForLongest(g.nodes)
	g.converge()
}

func TestANewKeyTakesOverAnyListOfMembers(t *testing.T) {
	g, _, _, third := trio(t, longLog)
	g.join()
	g.change(ledgertest.AddCache(3))
	g.change(ledgertest.Remove(third.name))
	g.converge()
	g.newKey("new")
	g.nodes = g.members()
	g.each(func(n *node) { n.file = g.newest() })
	g.nodes[0].crashTo(vfs.NewCrashableMem())
	g.converge()
	g.change(ledgertest.AddCache(4))
}

// In the first week, the operator's machine is rolled back to before the founding, and all nodes lose their volumes.
func TestAnImageOfAPermitFoundsNoSecondLedger(t *testing.T) {
	testkit.KnownLimit(t, "image-of-a-permit", "a leader was elected without the confirmed entries")
	g, _, _, _ := trio(t, longLog)
	g.emptyWitnesses()
	g.each(func(n *node) { n.restartOn(vfs.NewCrashableMem()) })
	g.expectNoLeaderFor(200, g.nodes)
}
