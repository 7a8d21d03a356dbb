package replica_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	longLog  = 1 << 30
	shortLog = 2 << 10
)

// trio returns a group of three in which every node has some confirmed results.
func trio(t *testing.T, logBytes uint64) (g *group, leader, second, third *node) {
	g = newGroup(t, 3, 1, logBytes)
	leader = g.leaderAmong(g.nodes)
	leader.record(3)
	g.run(20)
	return g, leader, g.others(leader)[0], g.others(leader)[1]
}

func TestElectionsArePrompt(t *testing.T) {
	g := newGroup(t, 3, 1, longLog)
	elected := func(among []*node) int {
		return g.await("a leader", func() bool { return slices.ContainsFunc(among, (*node).leads) })
	}
	if ticks := elected(g.nodes); ticks > 2 {
		t.Errorf("a new group took %d ticks", ticks)
	}
	paused := g.leaderAmong(g.nodes)
	paused.paused = true
	if ticks := elected(g.nodes); ticks > 16 {
		t.Errorf("replacing a paused leader took %d ticks", ticks)
	}
	g.converge()
	killed := g.leaderAmong(g.nodes)
	killed.crash()
	g.each(func(n *node) { n.input(func(r *replica.Replica) { r.Disconnected(killed.id) }) })
	if ticks := elected(g.nodes); ticks > 2 {
		t.Errorf("replacing a killed leader took %d ticks", ticks)
	}
}

func TestFollowersDoNotDisturbTheLeader(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	term := leader.replica.Lead.Term()
	second.restartOn(vfs.NewCrashableMem())
	g.await("the wiped node", second.synced)
	third.side = 1
	g.run(200)
	if third.synced() {
		t.Error("a node that is cut off says that it is synced")
	}
	g.converge()
	if leader.replica.Lead.Term() != term {
		t.Error("there was an election")
	}
}

func TestForgetfulNodeElectsNoOneWhileTheOtherHolderIsCutOff(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		for _, fault := range []string{"none", "wiped", "down"} {
			t.Run(disk+" disk, witness fault "+fault, func(t *testing.T) {
				g, leader, second, third := trio(t, longLog)
				image := vfs.NewCrashableMem()
				if disk == "old" {
					image = second.image()
				}
				third.side = 1
				late := g.witnesses[1]
				g.witnesses[1] = nil
				leader.record(3)
				g.witnesses[1], leader.paused, third.side = late, true, 0
				switch fault {
				case "wiped":
					g.openWitness(0, vfs.NewMem())
				case "down":
					g.witnesses[0] = nil
				}
				second.restartOn(image)
				g.expectNoLeaderAmong(g.others(leader))
				g.converge()
			})
		}
	}
}

func TestTwoWipedNodesFoundNoSecondHistory(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	leader.side = 1
	second.restartOn(vfs.NewCrashableMem())
	third.restartOn(vfs.NewCrashableMem())
	g.expectNoLeaderAmong(g.others(leader))
	g.converge()
}

func TestUnconfirmedHistoryIsGivenUp(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	image := second.image()
	third.side = 1
	lost := leader.propose()
	if g.settle(); leader.indexOf(lost) == 0 {
		t.Fatal("the result was not applied")
	}
	leader.paused, leader.side, third.side = true, 1, 0
	second.restartOn(image)
	g.leaderAmong(g.others(leader)).record(1)
	leader.paused = false
	stale := leader.confirm()
	g.converge()
	if !errors.Is(*stale, commit.ErrNotLeader) || leader.indexOf(lost) != 0 {
		t.Errorf("the old leader's Confirm gave %v, and its lost result has index %d", *stale, leader.indexOf(lost))
	}
}

// The old leader has its read index, but its word reaches the witnesses only after a rolled-back node has consulted them.
func TestFenceStopsALateConfirmation(t *testing.T) {
	g, leader, second, third := trio(t, longLog)
	image := second.image()
	third.side = 1
	leader.propose()
	g.settle()
	witnesses := slices.Clone(g.witnesses)
	clear(g.witnesses)
	late := leader.confirm()
	g.settle()
	copy(g.witnesses, witnesses)
	leader.paused, leader.side, third.side = true, 1, 0
	second.restartOn(image)
	g.leaderAmong(g.others(leader)).paused = true
	leader.paused = false
	g.run(20)
	g.converge()
	if !errors.Is(*late, commit.ErrNotLeader) {
		t.Errorf("the old leader's Confirm gave %v", *late)
	}
}

func TestPowerLossNeedsNoHelp(t *testing.T) {
	for size := 1; size <= 5; size++ {
		for name, survivors := range map[string]struct{ schedulers, witnesses int }{
			"all schedulers and no witness": {size, 0},
			"bare majorities":               {size/2 + 1, 2},
		} {
			t.Run(fmt.Sprint(size, " with ", name), func(t *testing.T) {
				g := newGroup(t, size, 1, longLog)
				g.leaderAmong(g.nodes).record(3)
				g.run(20)
				g.each((*node).crash)
				clear(g.witnesses[survivors.witnesses:])
				for _, n := range g.nodes[size-survivors.schedulers:] {
					n.start()
				}
				g.run(150)
				g.leaderAmong(g.nodes).record(1)
			})
		}
	}
}

func TestBareMajoritiesStartBeforeEveryWitnessWasReached(t *testing.T) {
	g := newGroup(t, 3, 1, longLog)
	g.leaderAmong(g.nodes).record(3)
	g.each((*node).crash)
	g.witnesses[0] = nil
	g.openWitness(1, vfs.NewMem())
	g.nodes[0].start()
	g.nodes[1].start()
	g.leaderAmong(g.nodes).record(1)
}

func TestPositionThatDiedWithItsLeaderIsLowered(t *testing.T) {
	g, leader, second, _ := trio(t, longLog)
	g.drop = func(_, _ *node, message *wire.LedgerMessage) bool { return message.GetRaft() != nil }
	leader.propose()
	second.restartOn(second.image())
	g.others(leader)[1].restartOn(g.others(leader)[1].image())
	g.run(4)
	leader.crash()
	g.drop = nil
	g.run(100)
	g.leaderAmong(g.nodes).record(1)
}

func TestConfirmWaitsForWitnessesOrEveryScheduler(t *testing.T) {
	g, leader, _, third := trio(t, longLog)
	clear(g.witnesses[1:])
	third.side = 1
	leader.propose()
	g.settle()
	confirmed, leads := leader.confirm(), errPending
	leader.input(func(r *replica.Replica) { r.Lead.Confirm(r.Lead.Term(), commit.Led, func(err error) { leads = err }) })
	if g.run(50); !errors.Is(*confirmed, errPending) || leads != nil {
		t.Fatalf("Confirm gave %v, and without durability %v", *confirmed, leads)
	}
	third.side = 0
	if g.run(10); *confirmed != nil {
		t.Errorf("with every scheduler back, Confirm gave %v", *confirmed)
	}
}

func TestCheckpointResumesWhileTheLogGrows(t *testing.T) {
	g, leader, second, _ := trio(t, shortLog)
	leader.record(100)
	var offers []uint64
	var firstFiles, chunks int
	g.drop = func(_, _ *node, message *wire.LedgerMessage) bool {
		if offer := message.GetOffer(); offer != nil {
			offers = append(offers, offer.GetId())
		}
		if message.GetChunk() == nil {
			return false
		}
		if message.GetChunk().GetFile() == 0 {
			firstFiles++
		}
		chunks++
		return chunks == 2 || chunks == 3
	}
	second.restartOn(vfs.NewCrashableMem())
	g.await("a lost chunk", func() bool { return chunks == 2 })
	second.restartOn(second.image())
	leader.record(100)
	g.await("the new node", second.synced)
	if offers = slices.Compact(offers); len(offers) != 1 || firstFiles != 1 {
		t.Errorf("%d checkpoints were offered, and a first file was sent %d times", len(offers), firstFiles)
	}
	g.converge()
}

func TestDamagedFilesAreNeverServed(t *testing.T) {
	damages := map[string]func([]byte) []byte{
		"flipped": func(data []byte) []byte {
			data[len(data)/3] ^= 0x10
			return data
		},
		"halved":  func(data []byte) []byte { return data[:len(data)/2] },
		"clipped": func(data []byte) []byte { return data[:len(data)-1] },
		"emptied": func([]byte) []byte { return nil },
	}
	for _, kind := range []string{".sst", ".log", "MANIFEST", "OPTIONS"} {
		for name, damage := range damages {
			t.Run(kind+" "+name, func(t *testing.T) {
				g, leader, second, _ := trio(t, shortLog)
				for range 2 { // each restart writes a table
					leader.record(20)
					second.restartOn(second.image())
					g.await("the restarted node", second.synced)
				}
				leader.record(20)
				second.crash()
				names, err := second.fs.List("/ledger/store")
				g.must(err)
				names = slices.DeleteFunc(names, func(name string) bool {
					return !strings.Contains(name, kind) || strings.HasPrefix(name, "marker")
				})
				second.rewrite(slices.Max(names), damage)
				g.converge()
			})
		}
	}
}

func TestGroupThatLostEveryDiskWaitsForAnOperator(t *testing.T) {
	g, leader, _, _ := trio(t, longLog)
	leader.crash()
	g.leaderAmong(g.nodes).record(1)
	clear(g.confirmed)
	clear(g.leaders)
	g.each(func(n *node) { n.crashTo(vfs.NewCrashableMem()) })
	g.events = nil
	g.each((*node).start)
	g.expectNoLeaderAmong(g.nodes)
	g.nodes[0].expectProblem("which no scheduler in reach has", "quarry cluster overrule")
	g.each((*node).overrule)
	g.run(100)
	g.others(g.leaderAmong(g.nodes))[0].crash()
	g.leaderAmong(g.nodes).record(1)
}
