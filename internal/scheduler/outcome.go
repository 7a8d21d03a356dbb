package scheduler

import (
	"context"
	"slices"

	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// outcomes are what became of a build's runs, where the trace does not tell:
// the failures of a build that goes on, and the reruns of a check.
type outcomes struct {
	record   *wire.Build
	failures map[step.ID]*step.Failure
	reruns   map[timeline.Key]*wire.Span
	// A rerun against another identity's entry has an id that no line has, until it has agreed.
	unsettled map[string][]*wire.Span // by name
}

// outcomesOf takes a nil active for a build that has ended.
func (t *term) outcomesOf(ctx context.Context, record *wire.Build, active *leader.Build) (*outcomes, error) {
	o := &outcomes{record: record, failures: map[step.ID]*step.Failure{}, reruns: map[timeline.Key]*wire.Span{}, unsettled: map[string][]*wire.Span{}}
	check := record.GetRequest().GetCheck()
	var spans, agreed []*wire.Span
	if active != nil {
		failures, err := ask(ctx, t, func() []*step.Answer { return t.leader.Failures(active) })
		if err != nil {
			return nil, err
		}
		if check { // after the failures, so that none of those is still running
			spans = t.spansOf(ctx, active).GetSpans()
		}
		for _, answer := range failures {
			o.failures[answer.ID] = answer.Failure
		}
	} else if check {
		timings, err := t.recordedSpans(ctx, record)
		if err != nil {
			return nil, err
		}
		spans = timings.GetSpans()
		if agreed, err = t.ledger.State().AgreedReruns(record); err != nil {
			return nil, err
		}
	}
	for _, span := range spans {
		if o.reruns[timeline.KeyOf(span.GetId())] = span; span.GetState() != wire.SpanRan {
			o.unsettled[string(span.GetName())] = append(o.unsettled[string(span.GetName())], span)
		}
	}
	for _, span := range agreed { // the timings have only the last leader's
		if key := timeline.KeyOf(span.GetId()); o.reruns[key].GetState() != wire.SpanRan {
			o.reruns[key] = span
		}
		name := string(timeline.NameOf(string(span.GetName())))
		o.unsettled[name] = slices.DeleteFunc(o.unsettled[name], func(other *wire.Span) bool { return other.GetState() != wire.SpanFailed })
	}
	return o, nil
}

// isChecked says whether the line has the entry of a run that the build was to repeat.
func isChecked(record *wire.Build, line *query.Line) bool {
	return record.GetRequest().GetCheck() && line.Entry != nil && !line.Entry.Unreproducible &&
		line.Entry.Index <= record.GetAcceptedIndex()
}

// rerun returns nil if none is known.
func (o *outcomes) rerun(line *query.Line) *wire.Span {
	if line.Entry == nil {
		return nil
	}
	for _, span := range slices.Backward(o.unsettled[string(timeline.NameOf(line.Name))]) {
		if line.Entry.Observed.Size > 0 && o.isOf(span, line) {
			return span
		}
	}
	return o.reruns[timeline.KeyOf(line.ID[:])]
}

// isOf takes a span with the line's name. Release 0.9 gave spans no routes, so an empty one fits all unless the line's own run is known.
func (o *outcomes) isOf(span *wire.Span, line *query.Line) bool {
	route := string(span.GetRoute())
	return slices.Contains(line.Routes, route) || route == "" && o.reruns[timeline.KeyOf(line.ID[:])] == nil
}

// runID returns the identity by which the build waits for the line's step.
func (o *outcomes) runID(line *query.Line) step.ID {
	if span := o.rerun(line); span != nil && span.GetState() != wire.SpanRan {
		return wire.ToDigest(span.GetId())
	}
	return line.ID
}

// correct makes a line say what this build's own run came to.
func (o *outcomes) correct(line *query.Line) {
	switch failure := o.failures[o.runID(line)]; {
	case failure != nil:
		named := *failure
		named.Step = line.Name
		line.How, line.Failure = query.Failed, &named
	case line.How != query.Cached || !isChecked(o.record, line):
	case o.rerun(line).GetState() == wire.SpanRan:
		line.How = query.Ran
	case o.record.GetResult() == nil:
		line.How = query.Unfinished
	}
}
