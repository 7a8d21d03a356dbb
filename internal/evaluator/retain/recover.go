package retain

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A build gives up on content that it could not get back in this many tries.
const (
	maxRecoveries = 8
	recoveryPause = 5 * time.Second
	// wideWaits of the cache's patience outlast the attempts of a step whose builders wait for the silent nodes.
	wideWaits = 3
)

// losses is what one build has found missing. Its maps are nil until it has.
//
// While cache nodes of two failure domains are silent or have restarted, nothing can be proved missing.
// Making bytes again needs no proof, but failing for them does.
// So a build may presume, and its reruns are then tentative. If that gets it
// nowhere, it waits for each blob to turn up or be proved missing. If that wait is in vain, its next reruns count.
// But if nodes of several zones are silent, they may well have the blob,
// so the build then fails for the cache's sake.
type losses struct {
	presumption content.Presumption
	presumed    []content.Ref
	resigned    bool                     // it has waited for proof in vain
	lost        map[step.ID]bool         // entries whose outputs must be made again
	lacked      map[step.ID]content.Node // for each of those, one output that was gone
	recoveries  map[content.Digest]int   // by the step or the blob that was held up
	reobserved  map[step.ID]bool         // entries that were rerun because their observations were gone
	unreported  map[step.ID]bool         // those of lost that must be rerun for their reports
	lapsing     map[step.ID]*step.Entry  // of unreproducible steps, for ProveLapses
}

func (l *losses) prepare() {
	if l.lost == nil {
		l.lost, l.recoveries, l.reobserved = map[step.ID]bool{}, map[content.Digest]int{}, map[step.ID]bool{}
		l.lacked, l.unreported = map[step.ID]content.Node{}, map[step.ID]bool{}
		l.lapsing = map[step.ID]*step.Entry{}
	}
}

// Presumes says whether some of what the build takes for lost may yet turn up.
func (l *losses) Presumes() bool { return l.presumption.Made.Load() && !l.resigned }

// Context returns the context for the build's calls to the cache.
func (l *losses) Context(ctx context.Context) context.Context {
	return content.WithPresumption(ctx, &l.presumption)
}

func (l *losses) noteMissing(refs []content.Ref) {
	if l.Presumes() {
		l.presumed = append(l.presumed, refs...)
	}
}

// AwaitProof restarts the graph, and returns once all that was presumed missing has turned up or is proved so.
// If the cache gives up first, the steps run once more, so that a result which differs is flagged and fails the build.
func (k *Keeper) AwaitProof(ctx context.Context) error {
	presumed := k.presumed
	k.presumption.Made.Store(false)
	k.presumed, k.hits, k.recorded = nil, nil, nil
	clear(k.lost)
	clear(k.unreported)
	k.graph.Restart()
	k.loader.Release() // the wait can be long, and must hold up no other build
	if err := k.loader.Occupy(ctx); err != nil {
		return err
	}
	_, err := k.provenAbsent(content.AwaitingProof(ctx), presumed)
	if !k.presumption.Wide.Swap(false) && errors.Is(err, content.ErrUnavailable) {
		k.resigned, err = true, nil
	}
	return err
}

// provenAbsent is absent without a presumption. It waits the longer if several nodes were passed over,
// unless all that are still silent after the first wait are of one zone, which counts as one node.
func (k *Keeper) provenAbsent(ctx context.Context, refs []content.Ref) ([]content.Ref, error) {
	for waits := 1; ; waits++ {
		absent, err := k.absent(content.WithPresumption(ctx, nil), refs)
		if waits == wideWaits || !k.presumption.Wide.Load() || !errors.Is(err, content.ErrUnavailable) {
			return absent, err
		}
		if waits > 1 {
			continue
		}
		var now content.Presumption
		switch absent, failed := k.absent(content.WithPresumption(ctx, &now), refs); {
		case failed != nil:
			waits++
		case !now.Made.Load():
			return absent, nil
		case !now.Weak.Load():
			k.presumption.Wide.Store(false)
			return nil, err
		}
	}
}

// HasLost says whether any entry IsLost.
func (l *losses) HasLost() bool { return len(l.lost) > 0 }

// IsLost says whether an entry's step must be rerun for its outputs.
func (l *losses) IsLost(entry step.ID) bool { return len(l.lost) > 0 && l.lost[entry] }

// PassedLostTree says whether the graph has taken an entry with a directory or a recipe that is lost,
// and that a rerun may yet bring back.
func (k *Keeper) PassedLostTree() bool {
	for entry := range k.graph.Recipes.Entries {
		if k.IsLost(entry.ID) && hasTree(entry) && k.recoveries[entry.ID] <= maxRecoveries {
			return true
		}
	}
	return false
}

// Restored notes that an entry's step has been rerun.
func (l *losses) Restored(entry step.ID) {
	delete(l.lost, entry)
	delete(l.unreported, entry)
}

// LookAgain takes back the loss of those entries whose outputs are whole now, and retains them. Some entries may be nil.
//
// "Missing" is true only of the moment at which it was ruled. A batch returns when its last blob is decided, and
// another build may have stored the first ones since. So a build looks again before it acts on that verdict.
func (k *Keeper) LookAgain(ctx context.Context, entries []*step.Entry) error {
	entries = slices.DeleteFunc(entries, func(entry *step.Entry) bool { return entry == nil || !k.IsLost(entry.ID) })
	// A miss is dear, so one output that is still gone saves asking about the others.
	var roots []content.Node
	for _, entry := range entries {
		if output, ok := k.lacked[entry.ID]; ok && len(entry.Outputs) > 1 {
			roots = append(roots, output)
		}
	}
	gone, _, err := k.retainWalk(ctx, roots, nil, nil)
	if err != nil {
		return err
	}
	entries, roots = slices.DeleteFunc(entries, func(entry *step.Entry) bool { return k.lacksOutput(entry, gone) }), nil
	for _, entry := range entries {
		roots = AppendAll(roots, entry)
	}
	gone, _, err = k.retainWalk(ctx, roots, nil, nil) // what was once retained can be lost too
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !k.lacksOutput(entry, gone) && !gone[entry.Observed] && !k.unreported[entry.ID] {
			k.Restored(entry.ID)
		}
	}
	return nil
}

// lacksOutput notes one such output, if there is any.
func (l *losses) lacksOutput(entry *step.Entry, gone map[content.Ref]bool) bool {
	first := slices.IndexFunc(entry.Outputs, func(output content.Entry) bool { return gone[output.Ref] })
	if first >= 0 {
		l.lacked[entry.ID] = entry.Outputs[first].Node
		if entry.Unreproducible {
			l.lapsing[entry.ID] = entry
		}
	}
	return first >= 0
}

// mustRerun is false for a log that is gone, and true only once for observations: a rerun need not repeat either.
func (l *losses) mustRerun(entry *step.Entry, gone map[content.Ref]bool) bool {
	l.prepare()
	rerun := l.lacksOutput(entry, gone)
	if gone[entry.Observed] && !l.reobserved[entry.ID] {
		rerun, l.reobserved[entry.ID] = true, true
	}
	return rerun || l.lost[entry.ID]
}

// noteCollected returns ErrCollected, or a failure if that has happened too often.
func (l *losses) noteCollected(entry step.ID) error {
	if !l.lost[entry] {
		l.lost[entry], l.recoveries[entry] = true, l.recoveries[entry]+1
	}
	if l.recoveries[entry] > maxRecoveries {
		return step.Fail(step.CacheUnavailable, "the cache lacks outputs of the step %s, however often it is rerun", entry)
	}
	return ErrCollected
}

// Recover deals with content that the cache has lost. It notes the steps that
// made it, and restarts the graph, which reruns them.
func (k *Keeper) Recover(ctx context.Context, heldUp content.Digest, missing []content.Ref) error {
	k.prepare()
	absent := k.absent
	if k.recoveries[heldUp]++; k.recoveries[heldUp] > maxRecoveries {
		return step.Fail(step.CacheUnavailable, "the cache has lost %s, and no step of this build makes it", missing[0].Digest)
	} else if k.recoveries[heldUp] > 1 {
		// Perhaps a source, which a cache node's return or a client's upload may bring back.
		if err := k.world.Sleep(ctx, recoveryPause); err != nil {
			return err
		}
		absent = k.provenAbsent
	}
	missing, err := absent(ctx, missing)
	if err != nil {
		return err
	}
	k.noteMissing(missing)
	entries := slices.Collect(k.graph.Recipes.Entries)
	var outputs []content.Node
	for _, entry := range entries {
		for _, output := range entry.Outputs {
			outputs = append(outputs, output.Node)
		}
	}
	tree, err := k.explore(ctx, outputs, walk{})
	if err != nil {
		return err
	}
	if len(missing) > 0 && !k.noteLost(entries, tree.above(missing)) {
		// A remembered merge can name a blob whose own directory is lost too.
		k.noteLost(entries, tree.above(tree.unopened))
	}
	k.memo.graphs.Doubt()
	k.graph.Restart()
	return nil
}

// noteLost notes the entries that have a damaged output, and says whether there are any.
func (l *losses) noteLost(entries []*step.Entry, damaged map[content.Ref]bool) (found bool) {
	for _, entry := range entries {
		if l.lacksOutput(entry, damaged) {
			l.lost[entry.ID], found = true, true
		}
	}
	return found
}
