package audit

import (
	"fmt"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// sighting is the first time that a client saw a trace entry.
type sighting struct {
	step record.Step
	in   *record.Event
}

// trace checks that an entry, once seen, is seen the same by every later command. It returns the entries.
func (v *Verdict) trace(h *history, clocks Clocks) map[string]sighting {
	entries, runs, failed := map[string]sighting{}, map[string]record.Step{}, map[string]bool{}
	audited := false
	for i := range h.events {
		e := &h.events[i]
		if e.Op != record.OpSteps && e.Op != record.OpTrace {
			continue
		}
		listed := map[string]bool{}
		for _, step := range lines[record.Step](*e) {
			if listed[step.ID] {
				v.Broke(record.Commands, "%s repeats %s", cite(*e), step.ID)
			}
			listed[step.ID] = true
			if step.How == "failed" {
				if step.Name == workload.FlawedStep {
					failed[step.ID] = true
				}
				continue
			}
			if first, ok := entries[step.ID]; !ok {
				entries[step.ID] = sighting{step, e}
			} else if !maps.Equal(first.step.Outputs, step.Outputs) {
				v.Broke(record.WriteOnce, "%s was %v in %s, and %v in %s", step.ID, first.step.Outputs, cite(*first.in), step.Outputs, cite(*e))
			}
			if e.Op != record.OpSteps {
				continue
			}
			if run, ok := runs[step.ID]; !ok {
				runs[step.ID] = step
			} else if run.Builder != step.Builder || !run.Started.Equal(step.Started) || !run.Recorded.Equal(step.Recorded) {
				v.Broke(record.WriteOnce, "the run behind an entry was %+v, and is %+v in %s", run, step, cite(*e))
			}
		}
		if e.Op != record.OpTrace || e.Exit != 0 && e.Exit != record.ExitFailed {
			continue
		}
		expect := func(id string) {
			if first, ok := entries[id]; ok && !listed[id] && clocks.before(*first.in, *e) {
				v.Broke(record.WriteOnce, "%s was in %s, and is missing from %s", id, cite(*first.in), cite(*e))
			}
		}
		if e.Subject != record.AllEntries {
			expect(e.Subject)
			continue
		}
		v.Snapshots++
		audited = audited || e.Final
		for id := range entries {
			expect(id)
		}
	}
	if !audited {
		v.Broke(record.WriteOnce, "the trace was not listed after the faults")
	}
	for id := range failed {
		if entry, ok := entries[id]; ok {
			v.Broke(record.WriteOnce, "%s always fails, and has an entry in %s", id, cite(*entry.in))
		}
	}
	v.Entries = len(entries)
	v.sameRecipeSameOutputs(h, clocks.Retention)
	return entries
}

// conflicts checks that each conflict is a random step's and agrees with the trace, that none disappears, and that
// each build which found one had it listed from its end on.
func (v *Verdict) conflicts(h *history, entries map[string]sighting, clocks Clocks) {
	deterministic, stepsOf := map[string]bool{}, map[string][]string{}
	var finders []*build
	for _, b := range h.builds {
		for _, step := range b.steps() {
			deterministic[step.ID] = b.job.Shape != workload.Witness || step.Name == "generator"
			stepsOf[b.job.Name()] = append(stepsOf[b.job.Name()], step.ID)
		}
		if b.result.Failure.Name == "nondeterministic" {
			finders = append(finders, b)
		}
	}
	seen, audited := map[string]record.Event{}, false
	for _, e := range h.events {
		if e.Op != record.OpConflicts || e.Exit != 0 {
			continue
		}
		audited = audited || e.Final
		ids, listed := map[string]bool{}, map[string]bool{}
		for _, c := range lines[record.Conflict](e) {
			text := fmt.Sprint(c)
			ids[c.ID], listed[text] = true, true
			if _, ok := seen[text]; ok {
				continue
			}
			seen[text] = e
			if entry := entries[c.ID].step.Outputs; !maps.Equal(c.Recorded, entry) || maps.Equal(c.Rejected, entry) {
				v.Broke(record.WriteOnce, "%s lists %s, and the trace has %v", cite(e), text, entry)
			}
			if deterministic[c.ID] {
				v.Broke(record.OutputsKept, "%s: a deterministic step gave two results: %s", cite(e), text)
			}
		}
		for text, first := range seen {
			if !listed[text] && clocks.before(first, e) {
				v.Broke(record.WriteOnce, "a conflict in %s is missing from %s: %s", cite(first), cite(e), text)
			}
		}
		for _, b := range finders {
			if clocks.before(b.end, e) && !slices.ContainsFunc(stepsOf[b.job.Name()], func(id string) bool { return ids[id] }) {
				v.Broke(record.WriteOnce, "build %s failed as nondeterministic, and %s lists none of its steps", b.id, cite(e))
			}
		}
	}
	if !audited {
		v.Broke(record.WriteOnce, "the conflicts were not listed after the faults")
	}
	v.Conflicts = len(seen)
}
