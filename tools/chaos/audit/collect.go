package audit

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// errGaveUp ends a collection from a cluster that does not answer. The verdict lists what was left out.
var errGaveUp = errors.New("the cluster does not answer")

// Collect asks the cluster, once the faults are over, about everything in the client's record, and adds the answers
// to it: each accepted build with its outputs and steps, each digest, the trace and the conflicts.
func Collect(ctx context.Context, client record.Client, parallel int, retention time.Duration) error {
	client.Final = true
	type question struct {
		op      record.Op
		subject string
	}
	rounds := []func(*history) []question{
		func(h *history) (all []question) { // a load that was cut short may have left these
			for id, b := range h.builds {
				if b.job.Endless && !b.result.Ended() {
					all = append(all, question{record.OpCancel, id})
				}
			}
			return all
		},
		func(h *history) (all []question) {
			for id, b := range h.builds {
				if !b.lapsed || !b.result.Ended() {
					all = append(all, question{record.OpWait, id})
				}
			}
			return all
		},
		func(h *history) (all []question) {
			for id, b := range h.builds {
				if b.result.Ended() && !b.lapsed {
					all = append(all, question{record.OpSteps, id})
				}
			}
			return all
		},
		func(h *history) []question {
			all := []question{{record.OpTrace, record.AllEntries}, {record.OpConflicts, ""}, {record.OpPins, ""}}
			for action := range h.keptActions() {
				all = append(all, question{record.OpLookUp, action})
			}
			for digest := range h.promised() {
				all = append(all, question{record.OpCat, digest})
			}
			return all
		},
	}
	for _, round := range rounds {
		events, err := client.Log.Events()
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(max(parallel, 1))
		h := replayWithin(events, retention)
		actions := h.keptActions()
		ask := func(client record.Client, q question) (record.Event, error) {
			if q.op == record.OpLookUp {
				return client.Act(ctx, q.op, *actions[q.subject].Job)
			}
			client.Reports = q.op == record.OpWait && h.builds[q.subject].job.Shape == workload.Coin
			return client.Ask(ctx, q.op, q.subject)
		}
		for _, q := range round(h) {
			group.Go(func() error {
				e, err := ask(client, q)
				if err == nil && (e.Exit == record.ExitUnreachable || e.Exit == record.Hung) {
					return errGaveUp
				}
				return err
			})
		}
		if err := group.Wait(); errors.Is(err, errGaveUp) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}
