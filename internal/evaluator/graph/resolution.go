package graph

import (
	"slices"
	"sync/atomic"
	"unique"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// A resolution is what a step comes to with certain inputs, whatever its name, page or build.
// It points into no page. A hit is bound by cache misses, so its first result is in the same allocation.
type resolution struct {
	result    atomic.Pointer[Result] // see Memo.resultOf
	image     content.Digest
	workspace *Workspace // of a workspace step
	merge     *Merge     // of a step without a command, which has nothing else
	first     Result

	id         step.ID
	generation uint32 // see step.Task
	firstTaken atomic.Bool
	light      bool // see lightBytes
	next       atomic.Pointer[resolution]
	task       atomic.Pointer[step.Task] // while builds want it
}

// A Result is what a finished step gives. Builds share it, and only its atomic fields change.
type Result struct {
	epoch    atomic.Uint64                   // the last in which the trace was seen to have the entry
	Retained atomic.Uint64                   // the last period for which the entry was
	cleared  atomic.Pointer[step.Quarantine] // known not to hold the entry
	Entry    step.Entry                      // has only Outputs unless the step has a command
	Matched  bool                            // the entry is that of another identity
	bulk     int64                           // the memory of its outputs beyond slimOutputsBytes. With any, no page or resolution holds it
}

// slimOutputsBytes is the part of resolutionBytes that is for outputs.
const slimOutputsBytes = 224

func valueResult(name string, value content.Node) *Result {
	return &Result{Entry: step.Entry{Outputs: []content.Entry{{Name: name, Node: value}}}}
}

// value returns that of a valueResult.
func (r *Result) value() *content.Node { return &r.Entry.Outputs[0].Node }

// output returns the one of that name, in a form that a page may hold, or nil.
func (r *Result) output(name string) *content.Node {
	value := content.Find(r.Entry.Outputs, name)
	if value != nil && r.bulk > 0 {
		return new(*value)
	}
	return value
}

// resultOf returns nil unless a build has found r's result, and that is still known.
func (m *Memo) resultOf(r *resolution) *Result {
	result := r.result.Load()
	if result == inBulky {
		result, _ = m.bulky.Get(r.id)
	}
	return result
}

// inBulky stands in a resolution for a result that only Memo.bulky may hold.
var inBulky = new(Result)

// settle gives r an entry, which the trace was seen to have in an epoch.
func (m *Memo) settle(r *resolution, entry *step.Entry, epoch uint64) (result *Result, isNew bool) {
	if result = m.resultOf(r); result != nil && result.is(entry) {
		if result.epoch.Load() < epoch {
			result.epoch.Store(epoch)
		}
		return result, false
	}
	bulk := max(content.Footprint(entry.Outputs)-slimOutputsBytes, 0)
	if result = &r.first; bulk > 0 || r.firstTaken.Swap(true) {
		result = new(Result)
	}
	result.Entry, result.Matched, result.bulk = *entry, entry.ID != r.id, bulk
	if result.epoch.Store(epoch); bulk > 0 {
		m.bulky.Replace(r.id, result)
		r.result.Store(inBulky)
		return result, true
	}
	// The pages of other steps point into these, so they share their allocation with nothing.
	result.Entry.Outputs = slices.Clone(entry.Outputs)
	for i, output := range entry.Outputs {
		result.Entry.Outputs[i].Name = unique.Make(output.Name).Value()
	}
	r.result.Store(result)
	return result, true
}

func (r *Result) is(entry *step.Entry) bool {
	own := &r.Entry
	return own.ID == entry.ID && own.Index == entry.Index && own.Recorded.Equal(entry.Recorded) && slices.Equal(own.Outputs, entry.Outputs)
}

// isIn tries the rules only once for all builds that have the same.
func (r *Result) isIn(quarantine *step.Quarantine, of *resolution) bool {
	if quarantine == nil || r.cleared.Load() == quarantine {
		return false
	}
	if quarantine.Bars(&r.Entry, step.BehaviourOf(of.image)) {
		return true
	}
	r.cleared.Store(quarantine)
	return false
}

// successor returns what r's step comes to once the entry of its identity is in quarantine, or see Config.NoteFetch.
func (r *resolution) successor() *resolution {
	if r.next.Load() == nil {
		r.next.CompareAndSwap(nil, &resolution{id: step.Successor(r.id), generation: r.generation + 1, image: r.image, workspace: r.workspace})
	}
	return r.next.Load()
}
