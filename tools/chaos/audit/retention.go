package audit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// keptFrom returns when a build that is kept for the whole retention time would have been submitted, to be kept until
// the same moment as b.
func (b *build) keptFrom(retention time.Duration) time.Time {
	return b.submitted.Add(cmp.Or(b.job.Retain, retention) - retention)
}

// replayWithin is replay without the questions that found a build or content gone when it may have been.
// The promise runs from a build's end, which only the cluster knows, so it is counted from the submission.
func replayWithin(events []record.Event, retention time.Duration) *history {
	h := replay(events)
	if retention == 0 || len(events) == 0 {
		return h
	}
	used := map[string]time.Time{} // when each build, reference and digest was last submitted or stored
	pinned := map[string][]*pin{}
	use := func(holder string, at time.Time, digests ...string) {
		for _, subject := range append(digests, holder) {
			if used[subject].Before(at) {
				used[subject] = at
			}
			pinned[subject] = append(pinned[subject], h.pinsOf(holder)...)
		}
	}
	useImage := func(job workload.Job, at time.Time) {
		if job.Reference != "" {
			use(job.Reference, at, job.ImageDigests(job.Reference)...)
		}
	}
	for _, b := range h.builds {
		use(b.id, b.keptFrom(retention), slices.Collect(maps.Keys(b.promised()))...)
		useImage(b.job, b.keptFrom(retention))
	}
	for _, call := range h.calls {
		for _, file := range call.Files {
			use(file.Digest, call.Start)
		}
		useImage(*call.Job, call.Start)
	}
	for _, put := range h.puts {
		use(record.Answer[record.Stored](put).Reference, put.Start, storedBy(put)...)
	}
	last := h.events[len(h.events)-1].End
	h = replay(slices.DeleteFunc(h.events, func(e record.Event) bool {
		subject := e.Subject
		// Beside a silent cache node, cat cannot tell that a blob was collected.
		gone := e.Exit > 0 && record.Answer[record.Build](e).State != record.Failed &&
			(e.Exit != record.ExitUnreachable || e.Op == record.OpCat && e.Start.Sub(used[subject]) > retention) &&
			(e.Op != record.OpBuild || e.Exit == record.ExitUsage)
		if e.Op == record.OpExecute && record.Answer[record.Action](e).Code == "FailedPrecondition" {
			subject, gone = e.Job.Reference, true
		}
		since, known := used[subject]
		return known && gone && e.End.Sub(since) > retention &&
			!slices.ContainsFunc(pinned[subject], func(p *pin) bool { return p.covers(e) })
	}))
	h.gone, h.horizon = len(events)-len(h.events), last.Add(-retention)
	for _, b := range h.builds {
		b.lapsed = b.keptFrom(retention).Before(h.horizon) &&
			!slices.ContainsFunc(h.pinsOf(b.id), func(p *pin) bool { return p.released.IsZero() })
	}
	return h
}
