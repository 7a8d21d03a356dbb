package query

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// SightOf returns the runs that a build may take a log or reports from.
func SightOf(record *wire.Build, quarantine func(before uint64) *step.Quarantine) step.Sight {
	request := evaluator.RequestOf(record)
	return step.Sight{Until: EndingOf(record).Index, Quarantine: quarantine(request.RulesBefore())}
}

func (v *View) sight() step.Sight { return step.Sight{Until: v.ending.Index, Quarantine: v.quarantine} }

func (v *View) keeper() *retain.Keeper {
	return v.memo.KeeperOfEnded(&v.request, v.sight(), v.loader, v.world)
}

// chooseRuns gives the lines their logs and reports. It asks the cache only where a rerun's may have to stand in.
func (v *View) chooseRuns(ctx context.Context, lines []Line) error {
	var recorded []*Line
	var entries []*step.Entry
	for i := range lines {
		line := &lines[i]
		if entry := line.Entry; entry != nil {
			if line.Log, line.Reports = entry.Log, entry.Reports; entry.Log.Size > 0 || entry.Reports.Size > 0 {
				recorded, entries = append(recorded, line), append(entries, entry)
			}
		}
		if line.Failure != nil {
			line.Reports = line.Failure.Reports
		}
	}
	standIns, err := v.world.StandIns(ctx, entries, v.sight())
	if err != nil {
		return err
	}
	var open []*content.Ref
	var choices []retain.Choice
	offer := func(own *content.Ref, other content.Ref, kind content.Kind) {
		if own.Size > 0 && other != (content.Ref{}) && other != *own {
			open = append(open, own)
			choices = append(choices, retain.Choice{
				Own: content.Node{Ref: *own, Kind: kind}, StandIn: content.Node{Ref: other, Kind: kind},
			})
		}
	}
	for i, line := range recorded {
		if offer(&line.Log, standIns[i].Log, content.KindFile); line.Failure == nil {
			offer(&line.Reports, standIns[i].Reports, content.KindDirectory)
		}
	}
	if v.stoodIn = false; len(choices) == 0 {
		return nil
	}
	var presumption content.Presumption
	chosen, err := v.keeper().Choose(content.WithPresumption(ctx, &presumption), choices)
	if presumption.Made.Load() && slices.Contains(chosen, content.Ref{}) { // to have neither takes proof
		chosen, err = v.keeper().Choose(ctx, choices)
	}
	if failure, failed := errors.AsType[*step.Failure](err); failed {
		return v.incomplete(failure)
	}
	for i, ref := range chosen {
		v.stoodIn = v.stoodIn || ref != *open[i] && ref != content.Ref{}
		*open[i] = cmp.Or(ref, *open[i])
	}
	return err
}
