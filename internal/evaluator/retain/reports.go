package retain

import (
	"context"
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A build retains reports with the outputs. But no step reads one, so it sees that they are whole only as it ends.
// An entry's reports are its own while those are whole, and after that its last rerun's.
// An unreproducible entry lapses instead.

// SecureReports retains the reports of all entries that the build has used.
// If some are gone, the graph starts again in order to rerun their steps, and the error is ErrCollected.
func (k *Keeper) SecureReports(ctx context.Context) error {
	unreported, err := k.retainReports(ctx)
	for _, entry := range unreported {
		k.prepare()
		if entry.Unreproducible {
			k.lapsing[entry.ID] = entry
		}
		if k.unreported[entry.ID], err = true, k.noteCollected(entry.ID); !errors.Is(err, ErrCollected) {
			return err
		}
	}
	return k.restartAtLoss(err)
}

func (k *Keeper) retainReports(ctx context.Context) (unreported []*step.Entry, err error) {
	epoch := k.memo.graphs.Epoch()
	known := k.afterAFew(func(reports *content.Node) bool {
		return k.isVerified(keyOf(reports.Digest, reports.Kind), epoch) && k.isKnown(reports)
	})
	entries := slices.DeleteFunc(slices.Clone(k.graph.Reported), func(entry *step.Entry) bool {
		return known(new(content.Tree(entry.Reports)))
	})
	if len(entries) == 0 {
		return nil, nil
	}
	standIns, err := k.world.StandIns(ctx, entries, k.sight)
	if err != nil {
		return nil, err
	}
	var unsure []*step.Entry
	var choices []Choice
	var roots []content.Node
	for i, entry := range entries {
		// If the stand-in is retained, the build has reports, whatever has become of the entry's own.
		if other := content.Tree(standIns[i].Reports); other.Size == 0 || !known(&other) {
			unsure, choices = append(unsure, entry), append(choices, Choice{content.Tree(entry.Reports), other})
			roots = appendSome(roots, content.Tree(entry.Reports), other)
		}
	}
	if err := k.readBack(ctx, roots); err != nil {
		return nil, err
	}
	chosen, err := k.Choose(ctx, choices)
	for i, reports := range chosen {
		if key := keyOf(reports.Digest, content.KindDirectory); reports != (content.Ref{}) {
			k.noteVerified(key, epoch)
		} else {
			unreported = append(unreported, unsure[i])
		}
	}
	return unreported, err
}

// retainStandIns keeps the logs and reports of reruns in place of entries' own that are gone. Some entries may be nil.
func (k *Keeper) retainStandIns(ctx context.Context, entries []*step.Entry, gone map[content.Ref]bool) error {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e *step.Entry) bool {
		return e == nil || !gone[e.Log] && !gone[e.Reports]
	})
	if len(entries) == 0 {
		return nil
	}
	standIns, err := k.world.StandIns(ctx, entries, k.sight)
	if err != nil {
		return err
	}
	var roots []content.Node
	for i, standIn := range standIns {
		if gone[entries[i].Log] {
			roots = appendSome(roots, content.File(standIn.Log, false))
		}
		if gone[entries[i].Reports] {
			roots = appendSome(roots, content.Tree(standIn.Reports))
		}
	}
	_, _, err = k.retainTrees(ctx, roots, nil)
	return err
}

// A Choice is between an entry's log or reports, and those of its step.StandIn, whose Ref may be zero.
type Choice struct{ Own, StandIn content.Node }

// Choose retains and returns the first of each that is whole, or zero. It needs no graph.
func (k *Keeper) Choose(ctx context.Context, choices []Choice) ([]content.Ref, error) {
	var own, others []content.Node
	for _, choice := range choices {
		own = append(own, choice.Own)
	}
	ownGone, _, err := k.retainWalk(ctx, own, nil, nil)
	if err != nil {
		return nil, err
	}
	for _, choice := range choices {
		if ownGone[choice.Own.Ref] && choice.StandIn.Size > 0 {
			others = append(others, choice.StandIn)
		}
	}
	othersGone, _, err := k.retainWalk(ctx, others, nil, nil)
	if err != nil {
		return nil, err
	}
	chosen := make([]content.Ref, len(choices))
	for i, choice := range choices {
		if !ownGone[choice.Own.Ref] {
			chosen[i] = choice.Own.Ref
		} else if !othersGone[choice.StandIn.Ref] {
			chosen[i] = choice.StandIn.Ref
		}
	}
	return chosen, nil
}
