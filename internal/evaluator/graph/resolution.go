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
	result    atomic.Pointer[Result] // nil until a build has found it
	image     content.Digest
	workspace *Workspace // of a workspace step
	merge     *Merge     // of a step without a command, which has nothing else
	first     Result

	id         step.ID
	generation uint32 // see step.Task
	firstTaken atomic.Bool
	next       atomic.Pointer[resolution]
	task       atomic.Pointer[step.Task] // while builds want it
}

// A Result is what a finished step gives. Builds share it, and only its atomic fields change.
type Result struct {
	epoch    atomic.Uint64                   // the last in which the trace was seen to have the entry
	Retained atomic.Uint64                   // the last season in which the entry was
	cleared  atomic.Pointer[step.Quarantine] // known not to hold the entry
	output   [1]content.Entry
	Entry    step.Entry // has only Outputs unless the step has a command
	Matched  bool       // the entry is that of another identity
}

func valueResult(name string, value content.Node) *Result {
	result := &Result{output: [1]content.Entry{{Name: name, Node: value}}}
	result.Entry.Outputs = result.output[:]
	return result
}

// settle gives r an entry, which the trace was seen to have in an epoch.
func (r *resolution) settle(entry *step.Entry, epoch uint64) (result *Result, isNew bool) {
	if result = r.result.Load(); result != nil && result.is(entry) {
		if result.epoch.Load() < epoch {
			result.epoch.Store(epoch)
		}
		return result, false
	}
	if result = &r.first; r.firstTaken.Swap(true) {
		result = new(Result)
	}
	if result.Entry, result.Matched = *entry, entry.ID != r.id; len(entry.Outputs) == 1 {
		result.output[0] = content.Entry{Name: unique.Make(entry.Outputs[0].Name).Value(), Node: entry.Outputs[0].Node}
		result.Entry.Outputs = result.output[:]
	}
	result.epoch.Store(epoch)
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

// successor returns what r's step comes to once the entry of its identity is in quarantine.
func (r *resolution) successor() *resolution {
	if r.next.Load() == nil {
		r.next.CompareAndSwap(nil, &resolution{id: step.Successor(r.id), generation: r.generation + 1, image: r.image, workspace: r.workspace})
	}
	return r.next.Load()
}
