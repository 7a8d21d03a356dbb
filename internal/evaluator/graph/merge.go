package graph

import (
	"errors"
	"slices"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Merge is the tree of a workspace step, or the result of a step without a command.
// No builder makes such a result's directories, so the first build to need it stores them.
type Merge struct {
	key           content.Digest
	result        *Result              // apart, so that those who hold it hold no directory
	made          []*content.Directory // nil in what is remembered of a large one once it is stored
	bytes         int64
	footprint     int64 // of made
	storedInEpoch atomic.Uint64
}

func newMerge(key content.Digest, tree content.Node, made []*content.Directory) *Merge {
	m := &Merge{key: key, result: valueResult(recipe.MergedOutput, tree), made: made}
	for _, directory := range made {
		m.bytes, m.footprint = m.bytes+directory.Size, m.footprint+directory.Footprint()
	}
	return m
}

// A merger makes trees, within bounds on each turn's time and memory, and has them stored before any step needs them.
type merger struct {
	*ground
	stalls *stalls
	limits *limits
	nodes  *nodes
	merging
}

// merging is the state of one graph's merges.
type merging struct {
	room       int        // the entries that the next merge may visit, if it is not a small one
	last       int64      // bytes of the last merge for an identity
	searched   int64      // bytes, merged for searches that are yet to be placed
	unstored   int64      // bytes
	deferred   []deferred // see deferred.go
	credit     int        // mounts that may yet be flattened
	eager      bool
	needless   int64                   // bytes, merged though that could have been deferred
	deferrable map[content.Digest]bool // the trees of merges that were made all the same
	unspent    map[*future]int64       // see spendMerge
	storing    map[*Merge]struct{}
}

// A few small directories can merge into huge ones, so a turn's merging is bounded.
const (
	smallMergeEntries  = 128 << 10
	mergedBytesPerTurn = 4 << 20
	// mergedBytesPerBatch bounds the merged directories that wait for a search, or to be stored.
	mergedBytesPerBatch = 16 << 20
	// asksPerBatch lets builders start on a cold build before it is all evaluated.
	asksPerBatch = 2048
)

// mostEntries bounds any merge, and thereby the directories that it opens: they fit in directoryRoom.
func (mg *merger) mostEntries() int {
	return int(min(mg.config.Room/content.MergeBytesPerEntry, content.MaxMergeEntries))
}

func (mg *merger) smallLimit() int { return min(smallMergeEntries, mg.mostEntries()) }

func (mg *merger) mergeLimit() int { return max(mg.room, mg.smallLimit()) }

func (m *merging) footprint() int64 {
	return int64(m.room*content.MergeBytesPerEntry) + (m.searched+m.unstored)*parsedPerEncodedByte
}

// HasBatch says whether the Needs should be met now. Asks go at once, unless that takes a round trip.
func (g *Graph) HasBatch() bool {
	return !g.nodes.walking() || g.turn.sendsEarly || g.Ended() ||
		g.Stalls.isDue(true) ||
		len(g.Asks)+len(g.Groups) > 0 && len(g.Store) == 0 && len(g.Retain) == 0 && len(g.Searches) == 0 ||
		len(g.Asks)+len(g.Searches) >= asksPerBatch || g.Merger.searched >= mergedBytesPerBatch ||
		g.Merger.unstored >= mergedBytesPerBatch
}

// TakeSearches empties Needs.Searches.
func (g *Graph) TakeSearches() []*Ask {
	searches := g.Searches
	g.Searches, g.Merger.searched = nil, 0
	g.Resolver.carrier.forgetPartial()
	return searches
}

// keptBytes is how much of directories a merge may hold for long. A chain of merges makes
// far more than the Memo could keep, so larger ones are merged again in each epoch.
const keptBytes = 16 << 10

// resolveMerge finishes a step that has no command.
func (mg *merger) resolveMerge(n *node, page *Page, inputs []*content.Node) {
	const pinnedBytesPerInput = 256
	var m *Merge
	if visit := page.visits[n.at.index].Load(); visit.had(inputs) && mg.serves(visit.resolution.merge) {
		m = visit.resolution.merge
	} else if mg.deferMerge(n, page, inputs) {
		return
	} else {
		if m, _ = mg.merge(n, page, inputs); m == nil {
			return
		}
		mg.noteTaken(inputs)
		// A page may keep a merge alive only if that is about the page's own weight.
		switch epoch := mg.memo.Epoch(); {
		case slices.ContainsFunc(inputs, isDeferred):
		case m.footprint <= pinnedBytesPerInput*int64(len(mg.turn.mounts)):
			page.noteVisit(n.at.index, &resolution{merge: m}, inputs)
		case m.storedInEpoch.Load() == epoch:
			page.noteVisit(n.at.index, &resolution{merge: m.storedIn(epoch)}, inputs)
		}
	}
	if mg.spendMerge(n, m, mg.mount(page, int(n.at.index), inputs)) {
		mg.needStored(m)
		mg.nodes.complete(n, m.result)
	}
}

// storedIn returns m without its directories, which then serves only in that epoch.
func (m *Merge) storedIn(epoch uint64) *Merge {
	light := &Merge{key: m.key, result: m.result, bytes: m.bytes}
	light.storedInEpoch.Store(epoch)
	return light
}

func (m *Merge) heldBytes() int64 {
	if m.made == nil {
		return 0
	}
	return m.bytes
}

// serves says whether m's directories are stored, or can be.
func (mg *merger) serves(m *Merge) bool {
	return m.heldBytes() == m.bytes || m.storedInEpoch.Load() == mg.memo.Epoch()
}

// merge returns the tree of n's inputs, which all steps with those inputs share.
// It returns nil if n is put off or the build has failed.
func (mg *merger) merge(n *node, page *Page, inputs []*content.Node) (m *Merge, isNew bool) {
	mounts := mg.mount(page, int(n.at.index), inputs)
	flattened := slices.ContainsFunc(inputs, isDeferred)
	if flattened {
		var ok bool
		if mounts, ok = mg.flatten(mounts); !ok {
			n.needsMade = mg.mustDefer()
			mg.turnEager(n)
			return nil, false
		}
		mg.limits.flattened = true
	}
	key := memoKey("", content.Digest{}, mounts)
	if m, known := mg.memo.stored.Get(key); known && mg.serves(m) {
		return m, false
	}
	if m, known := mg.memo.merges.Get(key); known {
		return m, false
	}
	mg.turn.budget -= mergeWork
	mg.memo.consumers.record(n)
	_, _, mounts = detach("", "", mounts) // the directories' names are parts of the paths
	tree, made, err := content.MergeWithin(mg.mergeLimit(), mounts, mg.working.Directory)
	if _, missing := errors.AsType[*content.MissingError](err); flattened && err != nil && !missing && !mg.mustDefer() {
		mg.turnEager(n)
		return nil, false
	}
	m = newMerge(key, tree, made)
	if !mg.acceptMerge(n, m.bytes, err) {
		return nil, false
	}
	mg.charged += resolutionBytes
	return mg.memo.merges.Add(key, m), true
}

func (mg *merger) needStored(m *Merge) {
	if _, queued := mg.storing[m]; queued || len(m.made) == 0 || m.storedInEpoch.Load() == mg.memo.Epoch() {
		return
	}
	if mg.storing == nil {
		mg.storing, mg.working.unstored = map[*Merge]struct{}{}, map[content.Digest]*content.Directory{}
	}
	mg.storing[m], mg.Store = struct{}{}, append(mg.Store, m)
	mg.unstored += m.bytes
	if mg.unstored >= mergedBytesPerBatch { // which ends the turn, also if they were only remembered
		mg.turn.merged = mergedBytesPerTurn
	}
	for _, directory := range m.made {
		mg.working.unstored[directory.Digest] = mg.working.Offer(directory)
	}
}

// StoreUrgent makes durable only the directories that the first wants of a rebuild need, and says whether those are the Asks.
// The others' may be thousands.
func (mg *merger) StoreUrgent(store func([]*content.Blob) error) (urgent bool, err error) {
	u := &mg.turn.unidentified
	if u.Len() == 0 || u.batch != firstBatch || len(mg.Asks) > firstBatch || len(mg.Searches) > 0 {
		return false, nil
	}
	var blobs []*content.Blob
	var open []content.Ref
	for _, ask := range mg.Asks {
		for _, input := range ask.inputs {
			open = append(open, input.Ref)
		}
	}
	for seen := map[content.Digest]bool{}; len(open) > 0; open = open[1:] {
		if directory := mg.working.unstored[open[0].Digest]; directory != nil && !seen[directory.Digest] {
			seen[directory.Digest], blobs, open = true, append(blobs, directory.Blob()), append(open, directory.Below()...)
		}
	}
	if len(blobs) > 0 {
		err = store(blobs)
	}
	return true, err
}

// StoreMerges empties Needs.Store, once store has made its directories durable.
func (mg *merger) StoreMerges(store func([]*content.Blob) error) error {
	if len(mg.Store) == 0 {
		return nil
	}
	var blobs []*content.Blob
	for _, m := range mg.Store {
		for _, directory := range m.made {
			blobs = append(blobs, directory.Blob())
		}
	}
	epoch := mg.memo.Epoch()
	if err := store(blobs); err != nil {
		return err
	}
	for _, m := range mg.Store {
		if m.storedInEpoch.Store(epoch); m.bytes > keptBytes {
			mg.memo.stored.Replace(m.key, m.storedIn(epoch))
		}
	}
	mg.forgetMerges()
	return nil
}

// ShedMerges is a query's StoreMerges. The build has stored all that it went on from, so many need not be held.
func (mg *merger) ShedMerges() {
	if mg.unstored >= mergedBytesPerBatch {
		mg.forgetMerges()
	}
}

func (mg *merger) forgetMerges() {
	mg.Store, mg.storing, mg.unstored, mg.working.unstored = nil, nil, 0, nil
}

// acceptMerge takes the outcome of a merge within the limit. It returns false if n is
// put off or the build has failed.
func (mg *merger) acceptMerge(n *node, madeBytes int64, err error) bool {
	m, w := &mg.merging, waiter{node: n, reference: wholeNode}
	most := mg.mostEntries()
	if room := mg.mergeLimit(); errors.Is(err, content.ErrMergeTooLarge) && room < most {
		// n comes first in the next turn, by when the scheduler has granted the memory.
		m.room, mg.turn.merged = min(4*room, most), mergedBytesPerTurn
		mg.nodes.agenda = append(mg.nodes.agenda, w)
		return false
	}
	if m.room > 0 {
		m.room, mg.turn.merged = 0, mergedBytesPerTurn
	}
	if err == nil {
		mg.turn.merged += madeBytes
		return true
	}
	_, byShape := errors.AsType[content.MergeShapeError](err)
	if missing, ok := errors.AsType[*content.MissingError](err); ok {
		mg.stalls.stallOnDirectories(w, missing.Refs...)
		if mg.stalls.misses += len(missing.Refs); mg.stalls.misses >= missesPerFetch {
			mg.turn.merged = mergedBytesPerTurn
		}
	} else if errors.Is(err, content.ErrMergeTooLarge) && !byShape && most < content.MaxMergeEntries {
		mg.failures.fail(n, mg.noRoom())
	} else if errors.Is(err, content.ErrMergeTooLarge) {
		mg.failures.fail(n, step.Fail(step.LimitExceeded, "%v", err))
	} else {
		mg.failures.fail(n, step.Fail(step.InputConflict, "%v", err))
	}
	return false
}
