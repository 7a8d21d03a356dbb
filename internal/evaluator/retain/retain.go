package retain

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/step"
)

// A World is what a Keeper waits for.
type World interface {
	content.Store
	load.Sleeper
	Lookup(ids []step.ID) ([]*step.Entry, error)
	// LaterLogs returns the log of each entry's last rerun, or zero.
	LaterLogs(ids []step.ID) ([]content.Ref, error)
	// LaterReports is LaterLogs for reports, as of a ledger index.
	LaterReports(ids []step.ID, until uint64) ([]content.Ref, error)
	// Current says whether no cache node has restarted since it gave its receipt.
	Current(receipts []content.Receipt) bool
	Sleep(ctx context.Context, duration time.Duration) error
}

const (
	// fewHits cost about one round trip, however few.
	fewHits = 256
	// A walk of manyBlobs waits for one that is under way, which most likely has the same.
	manyBlobs  = 4096
	stalePause = 50 * time.Millisecond
)

// ErrCollected says that the graph has started again, to rerun hits whose bytes are gone.
var ErrCollected = errors.New("the outputs of a hit have been collected")

// A Keeper serves one build.
type Keeper struct {
	memo   *Memo
	season Season
	graph  *graph.Graph
	loader *load.Loader
	world  World

	sources  []content.Node  // the build's recipe, until it is retained
	hits     []*graph.Result // not yet retained
	recorded []*graph.Result // likewise, but recorded after the acceptance
	losses
}

// NewKeeper takes the build's recipe, and a graph that was given the season's number.
func NewKeeper(recipe content.Ref, season Season, g *graph.Graph, loader *load.Loader, memo *Memo, world World) *Keeper {
	k := &Keeper{memo: memo, season: season, graph: g, loader: loader, world: world}
	if season.Number > 0 {
		k.sources = []content.Node{{Ref: recipe, Kind: content.KindRecipe}}
	}
	return k
}

// BeforeRun retains what the wants take from hits. If there are many hits, the others can wait until builders have work.
func (k *Keeper) BeforeRun(ctx context.Context, wants []step.Want) error {
	if err := k.retainCompared(ctx, wants); err != nil {
		return err
	}
	var missing []content.Ref
	if k.collect(); len(k.hits) > fewHits {
		var inputs []content.Node
		for _, want := range wants {
			for i := range want.Inputs {
				if node := &want.Inputs[i].Node; node.Kind != content.KindLink && !k.isKnown(node) {
					inputs = append(inputs, *node)
				}
			}
		}
		var err error
		if _, missing, err = k.retainTrees(ctx, inputs, nil); err != nil || len(missing) == 0 {
			return err
		}
	}
	return k.Hits(ctx, missing)
}

// retainCompared keeps what is left of the entries that reruns will be compared with, since a build that fails there lists them.
func (k *Keeper) retainCompared(ctx context.Context, wants []step.Want) error {
	var ids []step.ID
	for _, want := range wants {
		if id := cmp.Or(want.Against, want.ID); want.Rerun && k.season.Number > 0 && !k.IsLost(id) {
			ids = append(ids, id)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	entries, err := k.world.Lookup(ids)
	if err != nil {
		return err
	}
	_, err = k.Entries(ctx, entries)
	return err
}

// Entries keeps what is left of entries, of which some may be nil, and returns what is no longer whole. It needs no graph.
func (k *Keeper) Entries(ctx context.Context, entries []*step.Entry) (gone map[content.Ref]bool, err error) {
	var roots []content.Node
	for _, entry := range entries {
		if entry != nil {
			roots = appendBlobs(roots, entry, false)
		}
	}
	if gone, _, err = k.retainTrees(ctx, roots, nil); err != nil {
		return nil, err
	}
	return gone, k.retainLaterLogs(ctx, entries, gone)
}

// Trees keeps what is left of them, trusting nothing that is known. It returns the bytes of that, and what is not whole.
func (k *Keeper) Trees(ctx context.Context, roots []content.Node) (bytes int64, gone map[content.Ref]bool, err error) {
	reached := map[content.Ref]bool{}
	gone, missing, err := k.retainWalk(ctx, roots, nil, func(node *content.Node) bool {
		reached[node.Ref] = true
		return false
	})
	for _, ref := range missing {
		delete(reached, ref)
	}
	for ref := range reached {
		bytes += ref.Size
	}
	return bytes, gone, err
}

// retainLaterLogs keeps the logs of reruns in place of the entries' own that are gone. Some entries may be nil.
func (k *Keeper) retainLaterLogs(ctx context.Context, entries []*step.Entry, gone map[content.Ref]bool) error {
	var ids []step.ID
	for _, entry := range entries {
		if entry != nil && gone[entry.Log] {
			ids = append(ids, entry.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	logs, err := k.world.LaterLogs(ids)
	if err != nil {
		return err
	}
	var roots []content.Node
	for _, log := range logs {
		if log.Size > 0 {
			roots = append(roots, content.File(log, false))
		}
	}
	_, _, err = k.retainTrees(ctx, roots, nil)
	return err
}

// Hits retains the entries from before the build. missing has just been looked for, which can take seconds while cache nodes are down.
func (k *Keeper) Hits(ctx context.Context, missing []content.Ref) error {
	k.collect()
	hits := k.hits
	k.hits = nil
	return k.restartAtLoss(k.retain(ctx, hits, nil, missing))
}

// All retains all that the build has used so far.
func (k *Keeper) All(ctx context.Context) error { return k.restartAtLoss(k.retainAll(ctx)) }

// AtFailure keeps what there is of a failed build, and reruns nothing.
func (k *Keeper) AtFailure(ctx context.Context) {
	_ = k.retainAll(k.Context(ctx)) // the failure matters more
	_ = k.retainReportsAtFailure(k.Context(ctx))
}

func (k *Keeper) retainAll(ctx context.Context) error {
	k.collect()
	results := slices.Concat(k.hits, k.recorded)
	k.hits, k.recorded = nil, nil
	err := k.retain(ctx, results, k.sources, nil)
	if err == nil {
		k.sources = nil
	}
	return err
}

func (k *Keeper) restartAtLoss(err error) error {
	if errors.Is(err, ErrCollected) {
		k.hits, k.recorded = nil, nil
		k.graph.Restart()
	}
	return err
}

// collect takes the graph's new results that are not known to be retained.
func (k *Keeper) collect() {
	for _, result := range k.graph.Retain {
		entry := &result.Entry
		switch fresh := k.isFresh(result); {
		case result.Retained.Load() >= k.season.Number:
		case fresh && !slices.ContainsFunc(entry.Outputs, func(output content.Entry) bool { return isTree(output.Kind) }),
			entry.Observed != content.Ref{} && k.isRetained(entry.ID):
			k.noteRetained(result)
		case fresh && entry.Index > k.season.accepted:
			k.recorded = append(k.recorded, result)
		default:
			k.hits = append(k.hits, result)
		}
	}
	k.graph.Retain = nil
}

func (k *Keeper) isFresh(result *graph.Result) bool {
	return result.Entry.Index > k.season.fresh && !result.Matched
}

func (k *Keeper) isRetained(key content.Digest) bool {
	season, ok := k.memo.retained.Get(key)
	return ok && season >= k.season.Number
}

func (k *Keeper) isKnown(node *content.Node) bool { return k.isRetained(keyOf(node.Digest, node.Kind)) }

// noteRetained may lose a race with a later build, which costs that only time.
func (k *Keeper) noteRetained(result *graph.Result) {
	if result.Retained.Load() < k.season.Number {
		result.Retained.Store(k.season.Number)
	}
}

// retain retains results and sources. What is gone of those is left for the step that needs it to find.
func (k *Keeper) retain(ctx context.Context, results []*graph.Result, sources []content.Node, missing []content.Ref) error {
	roots := append(make([]content.Node, 0, len(sources)+len(results)), sources...)
	for _, result := range results {
		if result.Retained.Load() < k.season.Number {
			roots = appendBlobs(roots, &result.Entry, k.isFresh(result))
		}
	}
	gone, _, err := k.retainTrees(ctx, roots, missing)
	if err == nil && len(sources) > 0 && gone[sources[0].Ref] && k.Presumes() { // no rerun brings those back
		_, _, err = k.retainTrees(content.WithPresumption(ctx, nil), sources, nil)
	}
	if err == nil && len(gone) > 0 {
		entries := make([]*step.Entry, len(results))
		for i, result := range results {
			entries[i] = &result.Entry
		}
		err = k.retainLaterLogs(ctx, entries, gone)
	}
	if err != nil {
		return err
	}
	for _, result := range results {
		if entry := &result.Entry; len(gone) > 0 && k.mustRerun(entry, gone) {
			if err = k.noteCollected(entry.ID); !errors.Is(err, ErrCollected) {
				return err
			}
			continue
		}
		// Each new tree gives a workspace step a new Result of the same entry.
		if k.noteRetained(result); result.Entry.Observed != (content.Ref{}) {
			k.memo.retained.Replace(result.Entry.ID, k.season.Number)
		}
	}
	return err
}

// appendBlobs appends what an entry refers to.
func appendBlobs(nodes []content.Node, entry *step.Entry, onlyTrees bool) []content.Node {
	for _, output := range entry.Outputs {
		if !onlyTrees || isTree(output.Kind) {
			nodes = append(nodes, output.Node)
		}
	}
	for _, ref := range [...]content.Ref{entry.Log, entry.Observed} {
		if !onlyTrees && ref != (content.Ref{}) {
			nodes = append(nodes, content.File(ref, false))
		}
	}
	return nodes
}

// retainTrees returns the blobs that are gone with all that they are below, and then those alone.
func (k *Keeper) retainTrees(ctx context.Context, roots []content.Node, missing []content.Ref) (map[content.Ref]bool, []content.Ref, error) {
	return k.retainWalk(ctx, roots, missing, k.isKnown)
}

// retainWalk is retainTrees for a caller that says which blobs need no look.
func (k *Keeper) retainWalk(
	ctx context.Context, roots []content.Node, missing []content.Ref, known func(*content.Node) bool,
) (map[content.Ref]bool, []content.Ref, error) {
	if len(roots) == 0 {
		return nil, nil, nil
	}
	w := walk{known: known, missing: setOf(missing), most: manyBlobs}
	tree, err := k.explore(ctx, roots, w)
	if errors.Is(err, errManyBlobs) {
		ticket, key := load.NewTicket(k.world), content.Digest{}
		if k.memo.walks.Claim(key, ticket) {
			defer k.memo.walks.Release(key)
		} else if err := ticket.Wait(ctx); err != nil {
			return nil, nil, err
		}
		w.most = 0
		tree, err = k.explore(ctx, roots, w)
	}
	if err != nil || len(tree.refs) == 0 {
		return nil, nil, err
	}
	// A tree that could not be opened may have come back since, but what is below it has not been stamped.
	missing = slices.Concat(missing, tree.unopened)
	absent := setOf(missing)
	unstamped, err := k.stamp(ctx, slices.DeleteFunc(slices.Clone(tree.refs), func(ref content.Ref) bool { return absent[ref] }))
	if err != nil {
		return nil, nil, err
	}
	missing = append(missing, unstamped...)
	k.noteMissing(missing)
	gone := tree.above(missing)
	tree.eachKey(func(ref content.Ref, key content.Digest) {
		if !gone[ref] {
			k.memo.retained.Replace(key, k.season.Number)
		}
	})
	if k.season.isAhead() { // marks end with their period too, and the first client would ask about every file
		k.world.Suggest(ctx, &content.Upload{Trees: tree.trees()})
	}
	return gone, missing, nil
}

func setOf(refs []content.Ref) map[content.Ref]bool {
	set := make(map[content.Ref]bool, len(refs))
	for _, ref := range refs {
		set[ref] = true
	}
	return set
}

func (k *Keeper) stamp(ctx context.Context, refs []content.Ref) (missing []content.Ref, err error) {
	for {
		receipts, missing, err := k.world.Retain(ctx, refs)
		if err != nil || k.serve(receipts, k.season.period) {
			return missing, err
		}
		if err := k.world.Sleep(ctx, stalePause); err != nil {
			return nil, err
		}
	}
}

// serve says whether receipts retain their blobs for a build that was accepted in period. They
// need not be recent, since that build holds the horizon back: a slow cache must not make it try for ever.
func (k *Keeper) serve(receipts []content.Receipt, period content.Period) bool {
	return k.world.Current(receipts) && !slices.ContainsFunc(receipts, func(r content.Receipt) bool { return r.Period < period.Oldest() })
}
