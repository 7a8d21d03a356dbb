package audit

import (
	"maps"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// files checks what -o wrote for a successful build against the recipe's meaning, and against what the build reported.
func (v *Verdict) files(h *history, b *build) {
	fetched, steps := false, 0
	for _, e := range b.answers {
		if e.Exit != 0 || e.Op == record.OpCancel || e.Job != nil && e.Job.Detach {
			continue
		}
		fetched = fetched || e.Final
		var want map[string]workload.File
		want, steps = b.job.Expected(e.Files)
		v.Files += len(e.Files)
		paths := maps.Clone(want)
		maps.Copy(paths, e.Files)
		for path := range paths {
			got := e.Files[path]
			if got != want[path] && !h.mayTimeOut(b) {
				v.Broke(record.OutputsKept, "build %s: %s wrote %s as %+v; want %+v", b.id, cite(e), path, got, want[path])
			}
			if reported := b.result.Outputs[path]; !strings.Contains(path, "/") && !matches(reported, got) {
				v.Broke(record.OutputsKept, "build %s reported %s as %+v, and %s wrote %+v", b.id, path, reported, cite(e), got)
			}
		}
		for name := range b.result.Outputs {
			if _, ok := paths[name]; !ok {
				v.Broke(record.OutputsKept, "build %s reported an output %q that its recipe lacks", b.id, name)
			}
		}
	}
	if !fetched && !b.lapsed {
		v.Broke(record.OutputsKept, "the outputs of build %s were not fetched after the faults", b.id)
		return
	}
	if len(b.listings) == 0 && !b.lapsed {
		v.Broke(record.Kept, "the steps of build %s were never listed", b.id)
	}
	for _, e := range b.listings {
		listed, ids := lines[record.Step](e), map[string]bool{}
		for _, step := range listed {
			ids[step.ID] = step.How == "ran" || step.How == "cached"
			if !ids[step.ID] {
				v.Broke(record.Commands, "%s: a successful build lists %+v", cite(e), step)
			}
		}
		if len(listed) != steps || len(ids) != steps {
			v.Broke(record.Commands, "%s has %d lines for %d identities; want %d", cite(e), len(listed), len(ids), steps)
		}
	}
}

// listings checks that a successful build always lists the same steps, each with the log of the run that made its outputs.
func (v *Verdict) listings(b *build) {
	var first map[string]string
	files := b.fetched()
	for _, e := range b.listings {
		how := map[string]string{}
		for _, step := range lines[record.Step](e) {
			how[step.ID] = step.How
			want := b.job.Printed(step.Name, files)
			varies := b.job.Shape == workload.Coin || b.job.Shape == workload.Fetching && step.Name == workload.FetchStep
			if files != nil && step.Log != want && !varies {
				v.Broke(record.OutputsKept, "%s gives %s the log %q; want %q", cite(e), step.Name, step.Log, want)
			}
		}
		if first == nil {
			first = how
		} else if !maps.Equal(first, how) {
			v.Broke(record.Kept, "%s lists other steps than %s: %v, and before %v", cite(e), cite(b.listings[0]), how, first)
		}
	}
}

func matches(reported record.Output, got workload.File) bool {
	switch reported.Kind {
	case workload.KindDirectory:
		return got.Kind == workload.KindDirectory
	case "recipe":
		return got.Kind == workload.KindFile && got.Digest == reported.Digest
	default:
		return reported == record.Output{Digest: got.Digest, Size: got.Size, Kind: got.Kind, Executable: got.Executable}
	}
}

// digests checks that cat and gateways gave the right bytes, and that every promised digest was fetched after the
// faults.
func (v *Verdict) digests(h *history) {
	unfetched := h.promised()
	v.Digests = len(unfetched)
	for _, e := range h.events {
		if e.Exit != 0 || e.Op != record.OpCat && e.Blob == nil {
			continue
		}
		if e.Blob == nil || e.Blob.Digest != e.Subject {
			v.Broke(record.OutputsKept, "%s printed %+v", cite(e), e.Blob)
		} else if e.Final {
			delete(unfetched, e.Subject)
		}
	}
	for digest := range unfetched {
		v.Broke(record.OutputsKept, "%s was not fetched after the faults", digest)
	}
}

// inputsFirst checks that no step of a Witness started before the steps that feed it were in the trace. Its inputs
// are random, so no other step can have made them.
func (v *Verdict) inputsFirst(b *build, underWay span, clocks Clocks) {
	if b.job.Shape != workload.Witness || len(b.listings) == 0 {
		return
	}
	steps := map[string]record.Step{}
	for _, step := range b.steps() {
		steps[step.Name] = step
	}
	logs := b.fetched()
	steady := func(reading time.Time) time.Time {
		corrected, err := clocks.correct(reading, underWay)
		if err != nil {
			v.Broke(record.InputsFirst, "build %s: %v", b.id, err)
		}
		return corrected
	}
	for name, needs := range workload.Needs {
		starts := map[string]time.Time{"the trace": steps[name].Started}
		if log, ok := logs[name]; ok {
			started, err := workload.StartOf(log)
			if err != nil {
				v.Broke(record.InputsFirst, "build %s: the log of %s has no time: %+v", b.id, name, log)
			}
			starts["its own log"] = started
		}
		for source, started := range starts {
			started = steady(started)
			for _, need := range needs {
				v.Orderings++
				if recorded := steady(steps[need].Recorded); recorded.IsZero() || started.Add(clocks.Skew).Before(recorded) {
					v.Broke(record.InputsFirst, "build %s: by %s, %s started at %s, and its input %s was recorded at %s",
						b.id, source, name, started.Format(time.RFC3339Nano), need, recorded.Format(time.RFC3339Nano))
				}
			}
		}
	}
}
