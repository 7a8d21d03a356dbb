package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/repair"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file mirrors the services of package cache/node. Every blob is small.

const (
	cacheDir = "/cache"
	// callTimeout stands in for the keep-alive that drops a dead connection.
	callTimeout = 3 * time.Second
	pageBlobs   = 64
	// hotEntries is so few that most of an index is read from the disk.
	hotEntries = 16
)

type cacheNode struct {
	*node
	index int
	// store is open even while the node is down, so that the checker can see what the disk holds.
	store *disk.Store
	life  *cacheLife
}

type cacheLife struct {
	*kernel.Process
	self        *cacheNode
	store       *disk.Store
	lister      *repair.Lister
	witness     *witness.Server
	incarnation uint64
	state       repair.State
	members     config.Members
	plans       int // how often its plan has changed
}

// A holding is a cache node's answer about some blobs.
type holding struct {
	refused     bool
	sizes       []int64 // -1: not here
	data        [][]byte
	incarnation uint64
	period      content.Period
	intact      bool
	unharmed    bool
	zone        string
}

func newCacheNode(c *cluster, index int) *cacheNode {
	n := &cacheNode{index: index}
	n.node = newNode(c, fmt.Sprint("cache-", index+1), n)
	n.life = &cacheLife{Process: n.Process}
	n.remount()
	return n
}

func (n *cacheNode) remount() {
	var err error
	n.store, err = disk.OpenWith(unlockedFS{n.fs}, cacheDir, hotEntries)
	n.cluster.must(err)
	if n.lost {
		n.inspect()
	}
	n.cluster.checker.diskChanged()
}

// inspect reads every blob back, as a start does. The store drops bad copies.
func (n *cacheNode) inspect() {
	reader := n.store.NewReader()
	defer reader.Close()
	for _, ref := range n.store.List(0, int(n.store.List(0, 0).End)).Refs {
		_, err := reader.Verify(ref.Digest)
		n.cluster.must(err)
	}
}

func (n *cacheNode) synced() bool { return !n.listed() || n.up() && n.life.synced() }

func (n *cacheNode) boot(p *kernel.Process) {
	server, err := witness.Open(n.fs, cacheDir+"/witness", n.machine, n.Random.Uint64()|1)
	n.cluster.must(err)
	l := &cacheLife{
		Process: p, self: n, store: n.store, witness: server, incarnation: max(n.Random.Uint64(), 1),
		state: repair.State{Inspected: true, Period: n.store.Period()},
	}
	l.members, l.lister = n.cluster.lists[0], repair.NewLister(n.store, n.Name)
	l.state.Recall(n.store.Note(), n.machine.Identify(cacheDir))
	l.state.Adopt(l.Monotonic(), repair.NewPlan(l.members, n.Name))
	n.life = l
}

func (l *cacheLife) synced() bool {
	return l.hasAllBlobs() && (l.witness.Vouches() || !slices.Contains(l.members.Explicit().Witnesses, l.Name))
}

func (l *cacheLife) hasAllBlobs() bool { return l.state.Synced(l.Monotonic(), l.store.DamagedCount()) }

func (l *cacheLife) intact() bool { return l.state.Intact(l.store.DamagedCount()) }

func (l *cacheLife) probe(recorded uint64, firstStart bool, period, horizon content.Period) *wire.ProbeResponse {
	l.state.Hear(period, horizon)
	if recorded == l.incarnation && !l.state.Recorded {
		l.state.Recorded, l.state.FirstStart = true, firstStart
		l.startRepair()
	}
	if !l.state.Unharmed && l.intact() {
		l.state.Unharmed = true
		l.store.Remember(l.state.Note())
		_, _ = l.store.Checkpoint() // a full disk goes without
	}
	if l.self.lost && l.synced() {
		l.Notef("%s is synced", l.Name)
		l.self.lost = false
		l.self.cluster.checker.diskChanged()
	}
	return &wire.ProbeResponse{
		Incarnation: l.incarnation, Synced: l.synced(), Intact: l.intact(), Full: l.store.Full(), Losses: l.store.Losses(), Period: uint32(l.state.Period),
		Revision: l.members.Revision, Settled: l.state.Settled(), RecoveringPeers: l.state.RecoveringPeers(),
	}
}

func (l *cacheLife) givesReceipts() bool { return l.state.Recorded && l.state.Plan.Serving }

// onDisk returns a service that answers after the disk's delay.
func onDisk[R any](l *cacheLife, work func() R) func(reply func(R)) {
	return func(reply func(R)) { l.After(l.self.diskTime(), func() { reply(work()) }) }
}

func (l *cacheLife) attest(told *wire.Attestation) func(func(*wire.Attestation)) {
	return onDisk(l, func() *wire.Attestation {
		reply, err := l.witness.Attest(context.Background(), told)
		l.self.cluster.must(err)
		return reply
	})
}

func (l *cacheLife) has(refs []content.Ref, receipt, marked bool) holding {
	answer := holding{refused: receipt && !l.givesReceipts(), incarnation: l.incarnation, intact: l.intact()}
	answer.unharmed = !answer.intact && l.state.Unharmed && !slices.ContainsFunc(digestsOf(refs), l.store.MayHaveLost)
	if receipt {
		answer.period, answer.zone = l.state.Period, l.state.Plan.Zone
	}
	asked := content.Stamps(digestsOf(refs), answer.period)
	if receipt && !marked && l.store.Keep(asked) != nil {
		answer.refused = true
	}
	if receipt {
		answer.sizes = l.store.Sizes(asked, marked)
	} else {
		answer.sizes = l.store.ReadableSizes(asked, marked)
	}
	return answer
}

func (l *cacheLife) read(refs []content.Ref) holding {
	reader := l.store.NewReader()
	defer reader.Close()
	data := make([][]byte, len(refs))
	for i, ref := range refs {
		var err error
		data[i], err = reader.Chunk(ref, 0)
		l.self.cluster.must(err)
	}
	answer := l.has(refs, false, false)
	answer.data = data
	return answer
}

func (l *cacheLife) write(refs []content.Ref, blobs []storage.Blob) holding {
	if !l.givesReceipts() || l.store.Put(blobs, storage.Foreground) != nil {
		return holding{refused: true}
	}
	return l.has(refs, true, false)
}

func (l *cacheLife) list(query repair.Query, horizon content.Period) *repair.Page {
	listing := l.lister.List(query, pageBlobs)
	page := repair.NewPage(listing.Refs, listing.Stamps, listing.Marked, horizon)
	page.Next, page.More = storage.Cursor{Epoch: l.store.Epoch(), Position: listing.Next}, listing.Next < listing.End
	page.Intact, page.Revision = l.intact(), l.members.Revision
	return page
}

func digestsOf(refs []content.Ref) []content.Digest {
	digests := make([]content.Digest, len(refs))
	for i, ref := range refs {
		digests[i] = ref.Digest
	}
	return digests
}
