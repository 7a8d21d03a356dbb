package graph

import (
	"math"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// To judge a member's result, and to read its output, costs four misses of the processor's cache. So a build that has
// found all members of a fan to be plain hits leaves what it judged them by. A build with the same rules then takes
// them all without a look at any. It comes to just what takeMembers would.
//
// A fanHits is immutable.
type fanHits struct {
	hits       []fanHit // by member
	epoch      uint64   // the earliest of the results'
	retained   uint64   // likewise
	backdated  bool     // some entry is
	quarantine *step.Quarantine
}

type fanHit struct {
	result *Result
	value  *content.Node // what the fan's step takes of it
	index  uint64        // of its entry
}

const fanHitBytes = 24

// judgesAlike reports whether nothing but the quarantine bars a hit, or singles one out.
func (rs *resolver) judgesAlike() bool { return rs.sample.share == 0 && rs.config.Policy.AcceptsAll() }

func (h *fanHits) areRetained(config *Config) bool {
	return h.retained >= config.RetainedFor || config.AllStamped && !h.backdated
}

// serve takes an h that may be nil.
func (h *fanHits) serve(rs *resolver) bool {
	return h != nil && h.epoch >= rs.epoch && h.quarantine == rs.config.Quarantine &&
		h.areRetained(&rs.config) && rs.judgesAlike()
}

// noteHits takes a fan whose members the graph has all just taken at once.
func (k *walker) noteHits(f *fan, in *instance, p *pageState) {
	h := fanHits{epoch: math.MaxUint64, retained: math.MaxUint64, quarantine: k.config.Quarantine}
	var hits [step.GroupSize]fanHit
	for i := range f.members {
		m := &f.members[i]
		result := in.futureAt(m.at).result
		_, output := p.Source(m.dependency)
		hits[i] = fanHit{result, content.Find(result.Entry.Outputs, output), result.Entry.Index}
		if hits[i].value == nil || result.bulk > 0 || result.Entry.Reports.Size > 0 || result.isText(output) {
			return
		}
		h.epoch, h.retained = min(h.epoch, result.epoch.Load()), min(h.retained, result.Retained.Load())
		h.backdated = h.backdated || result.Entry.Backdate > 0
	}
	if h.areRetained(&k.config) {
		kept := h
		kept.hits = append(kept.hits, hits[:len(f.members)]...)
		f.hits.Store(&kept)
	}
}

// takeHits finishes the members that the graph has not come to otherwise, and puts what they give in their places.
func (k *walker) takeHits(f *fan, h *fanHits, in *instance, p *pageState, given *[step.GroupSize]*content.Node) {
	var ran step.Mask
	for i := range f.members {
		m, hit := &f.members[i], &h.hits[i]
		place := in.pages[m.at.page].start + int32(m.at.index)
		if p.targets[m.dependency] = 1 + place; in.steps[place].result != nil {
			continue
		}
		in.steps[place].result, given[m.place] = hit.result, hit.value
		k.progress.Total++
		k.nodes.resultBytes += resolutionBytes
		if hit.index > k.config.AcceptedIndex {
			ran |= 1 << i
		} else {
			k.progress.Cached++
		}
	}
	k.ran.addMembers(in, f, ran)
	k.progress.Ran, k.working.used = k.progress.Ran+ran.Len(), true
}
