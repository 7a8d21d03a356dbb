package audit

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// history is a record, arranged by build.
type history struct {
	events      []record.Event // by their ends
	builds      map[string]*build
	outages     []record.Event
	mishaps     []record.Event
	puts        []record.Event // that succeeded
	calls       []record.Event // at a gateway, that gave or took files
	pins        []*pin
	submissions map[submission]span

	releases int       // that the nodes have run
	upgraded time.Time // when the last node left the first
	horizon  time.Time // what was last used before it may be gone
	// underWay is, for each recipe, from its first submission to its first success. All its entries were made then.
	underWay map[string]span
	gone     int // questions that came after the retention time, and found nothing
}

// build is what clients learned of one accepted build.
type build struct {
	id        string
	job       workload.Job
	submitted time.Time
	answers   []record.Event // of build, wait and cancel
	listings  []record.Event // of steps, complete
	result    record.Build   // the first answer with an end
	end       record.Event   // the command that gave it
	cancelled time.Time      // when the first cancel was sent
	lapsed    bool           // its retention time may have ended before the record did
}

func replay(events []record.Event) *history {
	h := &history{events: slices.Clone(events), builds: map[string]*build{}, underWay: map[string]span{}, releases: 1}
	slices.SortStableFunc(h.events, func(a, b record.Event) int { return a.End.Compare(b.End) })
	for _, e := range h.events {
		if e.Op == record.OpOutage {
			h.outages = append(h.outages, e)
		}
		if e.Op == record.OpMishap {
			h.mishaps = append(h.mishaps, e)
		}
		if e.Op == record.OpPut && e.Exit == 0 {
			h.puts = append(h.puts, e)
		}
		if codes[e.Op] != nil && e.Files != nil {
			h.calls = append(h.calls, e)
		}
		if e.Op == record.OpFault && slices.Contains(e.Args, record.Upgrade) {
			h.releases, h.upgraded = 2, e.End
		}
		if e.Op == record.OpPin || e.Op == record.OpUnpin {
			h.notePin(e)
			continue
		}
		id := e.Subject
		if e.Op == record.OpBuild && e.Job != nil {
			if id = record.Answer[record.Build](e).ID; id != "" && h.builds[id] == nil {
				h.builds[id] = &build{id: id, job: *e.Job, submitted: e.Start}
			}
		}
		if b := h.builds[id]; b != nil {
			b.learn(e)
		}
	}
	h.findSpans()
	h.submissions = h.findSubmissions()
	return h
}

func (h *history) findSpans() {
	for _, e := range h.events {
		if e.Op != record.OpBuild || e.Job == nil { // even one that got no answer may have been accepted
			continue
		}
		if s, known := h.underWay[e.Job.Name()]; !known || e.Start.Before(s.from) {
			h.underWay[e.Job.Name()] = span{from: e.Start}
		}
	}
	for _, b := range h.builds {
		if s := h.underWay[b.job.Name()]; b.result.State == record.Succeeded && (s.to.IsZero() || b.end.End.Before(s.to)) {
			h.underWay[b.job.Name()] = span{s.from, b.end.End}
		}
	}
}

func (b *build) learn(e record.Event) {
	if e.Op == record.OpSteps {
		if e.Exit == 0 {
			b.listings = append(b.listings, e)
		}
		return
	}
	b.answers = append(b.answers, e)
	if e.Op == record.OpCancel && b.cancelled.IsZero() {
		b.cancelled = e.Start
	}
	if answer := record.Answer[record.Build](e); answer.Ended() && !b.result.Ended() {
		b.result, b.end = answer, e
	}
}

// steps returns the lines of all the build's listings.
func (b *build) steps() (all []record.Step) {
	for _, e := range b.listings {
		all = append(all, lines[record.Step](e)...)
	}
	return all
}

// fetched returns what -o last wrote for the build, or nil.
func (b *build) fetched() (files map[string]workload.File) {
	for _, e := range b.answers {
		if e.Files != nil {
			files = e.Files
		}
	}
	return files
}

// promised returns the digests that the builds, puts and calls keep, but for those that have lapsed.
func (h *history) promised() map[string]bool {
	all := map[string]bool{}
	for _, b := range h.builds {
		if !b.lapsed {
			maps.Copy(all, b.promised())
		}
	}
	for _, call := range h.calls {
		if call.Start.After(h.horizon) {
			for _, file := range call.Files {
				all[file.Digest] = true
			}
		}
	}
	for _, put := range h.puts {
		if put.Start.After(h.horizon) || len(h.pinsOf(record.Answer[record.Stored](put).Reference)) > 0 {
			for _, digest := range storedBy(put) {
				all[digest] = true
			}
		}
	}
	return all
}

// promised returns the digests of the build's outputs, and of its steps' outputs and logs.
// A build that failed may have ended before it came to need a hit's.
func (b *build) promised() map[string]bool {
	all := map[string]bool{}
	for _, step := range append(b.steps(), record.Step{Outputs: b.result.Outputs}) {
		if b.result.State == record.Succeeded || step.How != "cached" {
			for _, digest := range step.Digests() {
				all[digest] = true
			}
		}
	}
	return all
}

// lines is record.Lines without the error, which the rule on commands reports.
func lines[T any](e record.Event) []T {
	all, _ := record.Lines[T](e)
	return all
}
