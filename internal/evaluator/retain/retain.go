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
	// StandIns returns what each entry's last rerun in sight has left. It knows all reruns that the build has heard of.
	StandIns(ctx context.Context, entries []*step.Entry, sight step.Sight) ([]step.StandIn, error)
	// Current says whether no cache node has restarted since it gave its receipt.
	Current(receipts []content.Receipt) bool
	// Silence returns how long all silent cache nodes have been so, or 0 if there is none.
	Silence() time.Duration
	Sleep(ctx context.Context, duration time.Duration) error
}

const (
	// fewHits cost about one round trip, however few.
	fewHits = 256
	// A walk of manyBlobs waits for one that is under way, which most likely has the same.
	manyBlobs = 4096
)

// ErrCollected says that the graph has started again, to rerun hits whose bytes are gone.
var ErrCollected = errors.New("the outputs of a hit have been collected")

// A Keeper serves one build.
type Keeper struct {
	memo      *Memo
	retention Retention
	sight     step.Sight
	graph     *graph.Graph
	loader    *load.Loader
	world     World

	sources  []content.Node         // the build's recipe, until it is retained
	hits     []*graph.Result        // not yet retained
	recorded []*graph.Result        // likewise, but recorded after the acceptance
	failures map[*step.Failure]bool // that are retained
	losses
}

// NewKeeper takes the build's recipe, and a graph that was given the retention's period.
func NewKeeper(
	recipe content.Ref, retention Retention, sight step.Sight,
	g *graph.Graph, loader *load.Loader, memo *Memo, world World,
) *Keeper {
	k := &Keeper{memo: memo, retention: retention, sight: sight, graph: g, loader: loader, world: world}
	if retention.Period > 0 && !retention.AllStamped {
		k.sources = []content.Node{{Ref: recipe, Kind: content.KindRecipe}}
	}
	return k
}

// BeforeRun retains what the wants take from hits. If there are many hits, the others can wait until builders have work.
func (k *Keeper) BeforeRun(ctx context.Context, wants []step.Want, groups []step.GroupWant) error {
	if err := k.retainCompared(ctx, wants); err != nil {
		return err
	}
	var missing []content.Ref
	if k.collect(); len(k.hits) > fewHits {
		var inputs []content.Node
		for want := range step.AllWants(wants, groups) {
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
		if id := cmp.Or(want.Against, want.ID); want.Rerun && k.retention.Period > 0 && !k.IsLost(id) {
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
			roots = AppendAll(roots, entry)
		}
	}
	gone, _, err = k.retainTrees(ctx, roots, nil)
	if _, atLimit := errors.AsType[*step.Failure](err); atLimit && k.graph == nil { // of a build that has ended at one
		found, err := k.retention.stamper(k.world).Trees(ctx, roots)
		if err != nil {
			return nil, err
		}
		gone = found.Gone
	} else if err != nil {
		return nil, err
	}
	return gone, k.retainStandIns(ctx, entries, gone)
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
func (k *Keeper) AtFailure(ctx context.Context) error {
	ctx = k.Context(ctx)
	err := k.retainAll(ctx)
	if err == nil || errors.Is(err, ErrCollected) {
		_, err = k.retainReports(ctx)
	}
	if _, failed := errors.AsType[*step.Failure](err); !failed {
		return err
	}
	// That walk has the build's limits, and this one has none.
	roots := slices.Clone(k.sources)
	for _, failure := range k.graph.Failures() {
		roots = AppendFailure(roots, failure)
	}
	for entry := range k.graph.Recipes.Entries {
		roots = AppendAll(roots, entry)
	}
	_, err = k.retention.stamper(k.world).Trees(ctx, roots)
	return err
}

func (k *Keeper) retainAll(ctx context.Context) error {
	if err := k.retainFailures(ctx); err != nil {
		return err
	}
	k.collect()
	results := slices.Concat(k.hits, k.recorded)
	k.hits, k.recorded = nil, nil
	err := k.retain(ctx, results, k.sources, nil)
	if err == nil {
		k.sources = nil
	}
	return err
}

// retainFailures takes no failure's blobs on trust, since no fact carries their receipts.
func (k *Keeper) retainFailures(ctx context.Context) error {
	var roots []content.Node
	for _, failure := range k.graph.Failures() {
		if !k.failures[failure] {
			roots = AppendFailure(roots, failure)
		}
	}
	if _, _, err := k.retainTrees(ctx, roots, nil); err != nil || len(roots) == 0 {
		return err
	}
	k.failures = setOf(k.graph.Failures())
	return nil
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
		case result.Retained.Load() >= k.retention.Period:
		case fresh && !hasTree(entry) && len(entry.FailedAttempts) == 0,
			entry.Observed != content.Ref{} && k.isRetained(entry.ID):
			k.noteRetained(result)
		case fresh && entry.Index > k.retention.accepted:
			k.recorded = append(k.recorded, result)
		default:
			k.hits = append(k.hits, result)
		}
	}
	k.graph.Retain = nil
}

func hasTree(entry *step.Entry) bool {
	return slices.ContainsFunc(entry.Outputs, func(output content.Entry) bool { return isTree(output.Kind) })
}

func (k *Keeper) isFresh(result *graph.Result) bool {
	early := result.Entry.Backdate > 0 && result.Entry.Backdate < k.retention.stamp
	return result.Entry.Index > k.retention.fresh && !result.Matched && !early
}

func (k *Keeper) isRetained(key content.Digest) bool {
	period, ok := k.memo.retained.Get(key)
	return ok && period >= k.retention.Period
}

func (k *Keeper) isKnown(node *content.Node) bool { return k.isRetained(keyOf(node.Digest, node.Kind)) }

// noteRetained may lose a race with a later build, which costs that only time.
func (k *Keeper) noteRetained(result *graph.Result) {
	if result.Retained.Load() < k.retention.Period {
		result.Retained.Store(k.retention.Period)
	}
}

// retain retains results and sources. What is gone of those is left for the step that needs it to find.
func (k *Keeper) retain(ctx context.Context, results []*graph.Result, sources []content.Node, missing []content.Ref) error {
	roots := append(make([]content.Node, 0, len(sources)+len(results)), sources...)
	for _, result := range results {
		switch {
		case result.Retained.Load() >= k.retention.Period:
		case k.isFresh(result):
			roots = appendUnvouched(roots, &result.Entry)
		default:
			roots = AppendAll(roots, &result.Entry)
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
		err = k.retainStandIns(ctx, entries, gone)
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
			k.memo.retained.Replace(result.Entry.ID, k.retention.Period)
		}
	}
	return err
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
	unstamped, err := k.retention.stamper(k.world).stamp(ctx, without(tree.refs, missing))
	if err != nil {
		return nil, nil, err
	}
	missing = append(missing, unstamped...)
	k.noteMissing(missing)
	gone := tree.above(missing)
	tree.eachKey(func(ref content.Ref, key content.Digest) {
		if !gone[ref] {
			k.memo.retained.Replace(key, k.retention.Period)
		}
	})
	if k.retention.isAhead() { // marks end with their period too, and the first client would ask about every file
		k.world.Suggest(ctx, &content.Upload{Trees: tree.trees()})
	}
	return gone, missing, nil
}

func setOf[T comparable](members []T) map[T]bool {
	set := make(map[T]bool, len(members))
	for _, member := range members {
		set[member] = true
	}
	return set
}
