package replica_test

import (
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/quarrylabs/quarry/internal/ledger/commit"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/ledger/store"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

// A minute of ticks, after which a connected majority must make progress.
const patience = 1200

// A group is replicas and witnesses on a simulated network, disk and clock.
// At each confirmation it checks that nothing confirmed earlier is lost or changed.
type group struct {
	*testing.T
	random    *rand.Rand
	logBytes  uint64
	lists     []cluster.Members // by revision
	nodes     []*node           // removed ones too
	witnesses []*witness.Server // nil while down
	permit    cluster.Permit    // the operator's, which is offered at each tick
	now       int
	events    []event
	unruly    bool // messages are lost, repeated and delayed
	drop      func(from, to *node, message *wire.LedgerMessage) bool
	deaf      func(n *node, witness int) bool // its calls to that witness are lost
	results   int
	confirmed map[int]uint64 // each step's index
	applied   map[int]uint64 // each step's index on the first node that applied it, if that is to last
	leaders   map[uint64]*node
}

type event struct {
	due int
	do  func()
}

// A node is a replica's environment.
type node struct {
	*group
	id          uint64
	name        string
	file        cluster.Members // never updated
	fs          *vfs.MemFS
	machine     ledgertest.Machine
	fault       errorfs.InjectorFunc // of its disk, or nil
	replica     *replica.Replica     // nil while down
	side        int                  // nodes on different sides cannot talk
	paused      bool
	suspects    bool
	outstanding []int // results that were applied here and not yet confirmed
}

func newGroup(t *testing.T, size int, seed, logBytes uint64) *group {
	g := &group{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), logBytes: logBytes, permit: cluster.PermitFound,
		witnesses: make([]*witness.Server, 3), confirmed: map[int]uint64{}, leaders: map[uint64]*node{},
	}
	for i := range g.witnesses {
		g.openWitness(i, vfs.NewMem())
	}
	g.lists = append(g.lists, ledgertest.Founders(size, len(g.witnesses)))
	for _, member := range g.newest().Schedulers {
		g.addNode(member, g.newest())
	}
	t.Cleanup(func() { g.each((*node).crash) })
	g.each((*node).start)
	return g
}

func (g *group) addNode(member cluster.Member, file cluster.Members) {
	g.nodes = append(g.nodes, &node{group: g, id: member.ID, name: member.Name, file: file, fs: vfs.NewCrashableMem()})
}

func witnessIndex(name string) int {
	number, _ := strconv.Atoi(strings.TrimPrefix(name, "cache-"))
	return number - 1
}

func (g *group) must(err error) {
	if err != nil {
		g.Helper()
		g.Fatal(err)
	}
}

func (g *group) openWitness(i int, fs vfs.FS) {
	var err error
	g.witnesses[i], err = witness.Open(fs, "/witness", new(ledgertest.Machine), g.random.Uint64()|1)
	g.must(err)
}

func (g *group) each(do func(*node)) {
	for _, n := range g.nodes {
		do(n)
	}
}

func (g *group) others(than *node) []*node {
	return slices.DeleteFunc(slices.Clone(g.nodes), func(n *node) bool { return n == than })
}

func (n *node) start() {
	if n.replica != nil {
		return
	}
	var fs vfs.FS = n.fs
	if n.fault != nil {
		fs = errorfs.Wrap(fs, n.fault)
	}
	var err error
	n.replica, err = replica.Open(replica.Config{
		Name: n.name, Members: n.file, Seed: n.random.Uint64(), LogBytes: n.logBytes,
		Store: store.Config{FS: fs, Dir: "/ledger", Machine: &n.machine}, Clock: &n.machine,
	}, n)
	n.must(err)
}

// image returns what the disk would hold after a power loss.
func (n *node) image() *vfs.MemFS { return n.fs.CrashClone(vfs.CrashCloneCfg{}) }

func (n *node) crash() { n.crashTo(n.image()) }

func (n *node) crashTo(fs *vfs.MemFS) {
	if n.replica != nil {
		_ = n.replica.Close() // on the disk that is left behind
	}
	n.machine.Reboot()
	n.replica, n.fs, n.paused = nil, fs, false
}

func (n *node) restartOn(fs *vfs.MemFS) {
	n.crashTo(fs)
	n.start()
}

// restartProcess leaves the machine up.
func (n *node) restartProcess() {
	machine := n.machine
	n.crash()
	n.machine = machine
	n.start()
}

// rewrite changes a file of the store.
func (n *node) rewrite(name string, change func([]byte) []byte) {
	path := n.fs.PathJoin("/ledger/store", name)
	file, err := n.fs.Open(path)
	n.must(err)
	data, err := io.ReadAll(file)
	n.must(errors.Join(err, file.Close()))
	file, err = n.fs.Create(path, vfs.WriteCategoryUnspecified)
	n.must(err)
	_, err = file.Write(change(data))
	n.must(errors.Join(err, file.Close()))
}

func (n *node) Lead(term uint64) {
	if other := n.leaders[term]; other != nil {
		n.Errorf("nodes %d and %d both led term %d", other.id, n.id, term)
	}
	n.leaders[term] = n
}

func (n *node) Follow()  { n.outstanding = nil }
func (n *node) Suspect() { n.suspects = true }

func (n *node) Applied(outcomes []state.Outcome) {
	for _, outcome := range outcomes {
		if n.replica.Lead.Term() != 0 && outcome.Fact.GetStepSucceeded() != nil {
			n.outstanding = append(n.outstanding, int(outcome.Fact.GetProposal()))
		}
		if number := int(outcome.Fact.GetProposal()); n.applied != nil && number > 0 && n.applied[number] == 0 {
			n.applied[number] = outcome.Index
		}
	}
}

func (g *group) later(do func()) {
	due := g.now
	if g.unruly && g.random.IntN(4) == 0 {
		due += g.random.IntN(1 << g.random.IntN(6))
	}
	g.events = append(g.events, event{due, do})
}

// input gives the node some input and flushes it, as soon as it is not paused.
func (n *node) input(do func(*replica.Replica)) {
	if n.paused {
		n.events = append(n.events, event{n.now + 1, func() { n.input(do) }})
	} else if n.replica != nil {
		do(n.replica)
		if err := n.replica.Flush(); errors.Is(err, replica.ErrRemoved) && n.retired() {
			n.crash()
		} else {
			n.must(err)
		}
	}
}

func (n *node) Send(id uint64, message *wire.LedgerMessage) {
	to, copies := n.nodes[slices.IndexFunc(n.nodes, func(n *node) bool { return n.id == id })], 1
	if n.unruly && n.random.IntN(20) == 0 {
		copies = 2 * n.random.IntN(2)
	}
	if to.side != n.side || n.drop != nil && n.drop(n, to, message) {
		return
	}
	for range copies {
		n.later(func() { to.input(func(r *replica.Replica) { to.deliver(r, n, message) }) })
	}
}

// deliver answers a removed node with the list, as the transport does.
func (n *node) deliver(r *replica.Replica, from *node, message *wire.LedgerMessage) {
	if members := r.Members(); slices.Contains(members.Retired, from.name) {
		n.later(func() { from.input(func(r *replica.Replica) { r.Learn(wire.FromMembers(members)) }) })
	} else {
		r.Receive(from.id, message)
	}
}

func (n *node) Attest(name string, attestation *wire.Attestation) {
	i := witnessIndex(name)
	n.later(func() {
		if n.witnesses[i] != nil && (n.deaf == nil || !n.deaf(n, i)) {
			reply, err := n.witnesses[i].Attest(n.Context(), attestation)
			n.must(err)
			n.later(func() { n.input(func(r *replica.Replica) { r.Attested(name, reply) }) })
		}
	})
}

// settle delivers all that is due, without letting time pass.
func (g *group) settle() {
	for busy := true; busy; {
		events := g.events
		g.events, busy = nil, false
		for _, e := range events {
			if e.due > g.now {
				g.events = append(g.events, e)
				continue
			}
			busy = true
			e.do()
		}
	}
}

func (g *group) run(ticks int) {
	for range ticks {
		g.now++
		for _, n := range g.nodes {
			if n.replica != nil && n.suspects {
				n.suspects = false
				_ = n.replica.Scrub(func() error { return nil }) // the flush acts on it
			}
			if !n.paused {
				n.input((*replica.Replica).Tick)
			}
		}
		g.settle()
		g.offerPermit()
	}
}

// offerPermit goes to the schedulers of the first list.
func (g *group) offerPermit() {
	var founders []ledgertest.Founder
	for _, n := range g.nodes[:len(g.lists[0].Schedulers)] {
		founders = append(founders, func(request *wire.FoundRequest) (report *wire.FoundReport) {
			if !n.paused {
				n.input(func(r *replica.Replica) { report = r.Found(request) })
			}
			return report
		})
	}
	g.permit = ledgertest.Offer(g.permit, founders)
	g.settle()
}

// await returns the ticks that it took.
func (g *group) await(what string, condition func() bool) int {
	g.Helper()
	for ticks := range patience {
		if condition() {
			return ticks
		}
		g.run(1)
	}
	g.Fatalf("still waiting for %s", what)
	return 0
}

func (n *node) leads() bool  { return n.replica != nil && !n.paused && n.replica.Lead.Term() != 0 }
func (n *node) synced() bool { return n.replica != nil && n.replica.Synced() }

func (g *group) leaderAmong(nodes []*node) *node {
	g.Helper()
	g.await("a leader", func() bool { return slices.ContainsFunc(nodes, (*node).leads) })
	return nodes[slices.IndexFunc(nodes, (*node).leads)]
}

func (g *group) expectNoLeaderAmong(nodes []*node) {
	g.Helper()
	g.expectNoLeaderFor(2*patience, nodes)
}

func (g *group) expectNoLeaderFor(ticks int, nodes []*node) {
	g.Helper()
	for range ticks {
		if g.run(1); slices.ContainsFunc(nodes, (*node).leads) {
			g.Fatal("a leader was elected without the confirmed entries")
		}
	}
}

// propose offers a new result, and returns its step's number.
func (n *node) propose() int {
	n.results++
	fact := ledgertest.Result(n.results, "x")
	fact.Proposal = uint64(n.results)
	n.input(func(r *replica.Replica) { r.Lead.Propose(r.Lead.Term(), replica.Encode(fact)) })
	return n.results
}

// indexOf returns the index of a step's entry, or 0.
func (n *node) indexOf(number int) uint64 {
	entries, err := n.replica.State().Lookup([]step.ID{ledgertest.Step(number)})
	if n.must(err); entries[0] == nil {
		return 0
	}
	return entries[0].Index
}

func (n *node) lacks() (numbers []int) {
	for number, index := range n.confirmed {
		if n.indexOf(number) != index {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

var errPending = errors.New("no answer yet")

// confirm acts for a client: it reads, and believes what it read once Confirm agrees.
func (n *node) confirm() *error {
	result, lacked, read := new(errPending), n.lacks(), map[int]uint64{}
	for _, number := range n.outstanding {
		read[number] = n.indexOf(number)
	}
	n.outstanding = nil
	n.input(func(r *replica.Replica) {
		r.Lead.Confirm(r.Lead.Term(), commit.Durable, func(err error) {
			if *result = err; err != nil {
				return
			}
			if len(lacked) > 0 {
				n.Errorf("node %d confirmed a state without the confirmed results %v", n.id, lacked)
			}
			for number, index := range read {
				n.confirmed[number] = index
			}
		})
	})
	return result
}

// record has the node commit and confirm some results.
func (n *node) record(count int) {
	n.Helper()
	var last int
	for range count {
		last = n.propose()
		n.settle()
	}
	result := n.confirm()
	n.await("a confirmation", func() bool { return !errors.Is(*result, errPending) })
	if n.confirmed[last] == 0 {
		n.Fatalf("result %d is not confirmed: %v", last, *result)
	}
}

// converge ends every fault, and demands that all nodes come to hold one trace, with all that was confirmed.
func (g *group) converge() {
	g.Helper()
	g.unruly, g.drop, g.deaf = false, nil, nil
	g.each(func(n *node) {
		n.side, n.paused = 0, false
		n.start()
	})
	g.run(100) // for stale leaders and messages to die out
	g.await("every node to be synced", func() bool {
		for _, n := range g.members() {
			n.start() // a list that was decided during the faults may only now bring a newcomer
		}
		return !slices.ContainsFunc(g.members(), func(n *node) bool {
			return !n.synced() || n.replica.State().Members().GetRevision() > n.replica.Members().Revision
		})
	})
	leader := g.leaderAmong(g.nodes)
	leader.record(1)
	g.run(20)
	for number, index := range g.applied {
		if leader.indexOf(number) != index {
			g.Errorf("result %d was applied at %d, and is now at %d", number, index, leader.indexOf(number))
		}
	}
	for _, n := range g.members() {
		if lacked := n.lacks(); len(lacked) > 0 {
			g.Errorf("node %d lacks the confirmed results %v", n.id, lacked)
		}
		for number := range g.results + 1 {
			if n.indexOf(number) != leader.indexOf(number) {
				g.Errorf("node %d and its leader disagree about result %d", n.id, number)
			}
		}
	}
}
