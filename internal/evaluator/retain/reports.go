package retain

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// No step reads a report, so a build retains its reports only as it ends.
// An entry's reports are its own while those are whole, and after that its last rerun's.

// SecureReports retains the reports of all entries that the build has used.
// If some are gone, the graph starts again in order to rerun their steps, and the error is ErrCollected.
func (k *Keeper) SecureReports(ctx context.Context) error {
	unreported, err := k.retainReports(ctx)
	for _, entry := range unreported {
		k.prepare()
		if k.unreported[entry], err = true, k.noteCollected(entry); !errors.Is(err, ErrCollected) {
			return err
		}
	}
	return k.restartAtLoss(err)
}

// retainReportsAtFailure also has receipts checked for the reports of failed steps, which no fact carries.
func (k *Keeper) retainReportsAtFailure(ctx context.Context) error {
	var reports []content.Ref
	for _, failure := range k.graph.Failures() {
		reports = append(reports, failure.Reports)
	}
	if _, _, err := k.retainTrees(ctx, directories(reports), nil); err != nil {
		return err
	}
	_, err := k.retainReports(ctx)
	return err
}

func (k *Keeper) retainReports(ctx context.Context) (unreported []step.ID, err error) {
	epoch := k.memo.graphs.Epoch()
	var entries []*step.Entry
	var key content.Digest
	known := afterAFew(func(*content.Node) bool {
		seen, _ := k.memo.verified.Get(key)
		return seen == epoch && k.isRetained(key)
	})
	for _, entry := range k.graph.Reported {
		if key = reportsKey(entry); !known(new(content.Tree(entry.Reports))) {
			entries = append(entries, entry)
		}
	}
	reports, err := k.Reports(ctx, entries)
	for i := range reports {
		if key := reportsKey(entries[i]); reports[i] != (content.Ref{}) {
			k.memo.verified.Replace(key, epoch)
			k.memo.retained.Replace(key, k.season.Number)
		} else {
			unreported = append(unreported, entries[i].ID)
		}
	}
	return unreported, err
}

func reportsKey(entry *step.Entry) content.Digest { return keyOf(entry.ID, content.KindDirectory) }

// Reports retains and returns the reports of each entry, or zero if they are gone. It needs no graph.
func (k *Keeper) Reports(ctx context.Context, entries []*step.Entry) ([]content.Ref, error) {
	reports := make([]content.Ref, len(entries))
	for i, entry := range entries {
		reports[i] = entry.Reports
	}
	gone, _, err := k.retainWalk(ctx, directories(reports), nil, nil)
	if err != nil {
		return nil, err
	} else if len(gone) == 0 {
		return reports, nil
	}
	var places []int
	var ids []step.ID
	for i, entry := range entries {
		if gone[entry.Reports] {
			places, ids = append(places, i), append(ids, entry.ID)
		}
	}
	later, err := k.world.LaterReports(ids, math.MaxUint64)
	if err == nil {
		gone, _, err = k.retainWalk(ctx, directories(later), nil, nil)
	}
	if err != nil {
		return nil, err
	}
	for i, place := range places {
		if reports[place] = later[i]; gone[later[i]] {
			reports[place] = content.Ref{}
		}
	}
	return reports, nil
}

// directories leaves out those that are zero or empty.
func directories(refs []content.Ref) []content.Node {
	nodes := make([]content.Node, len(refs))
	for i, ref := range refs {
		nodes[i] = content.Tree(ref)
	}
	return slices.DeleteFunc(nodes, func(node content.Node) bool { return node.Size == 0 })
}
