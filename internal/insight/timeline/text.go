package timeline

import (
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// The command and the dashboard both take their words from this file, so that they agree.

// LostWarning goes with a timeline for which Lost is true.
const LostWarning = "Some timings were lost, as in a change of leader. " +
	"For the steps marked ~, QUEUE may include evaluating and staging, and RUN storing."

// Lost says whether some steps lack a part of their timings.
func Lost(build *wire.BuildTimeline) bool {
	return slices.ContainsFunc(build.GetSpans(), (*wire.Span).GetCoarse)
}

// Names tells the steps of a timeline apart.
type Names struct{ step.Namesakes }

// NamesOf returns those of a build.
func NamesOf(build *wire.BuildTimeline) *Names {
	names := new(Names)
	for _, span := range build.GetSpans() {
		names.Add(string(span.GetRoute()), string(span.GetName()))
	}
	return names
}

// Of returns a step's name, with its route if it has a namesake.
func (n *Names) Of(span *wire.Span) string {
	return n.Shown(string(span.GetRoute()), string(span.GetName()))
}

// Label is Of, marked if the step's timings were lost or it did not succeed.
func (n *Names) Label(span *wire.Span) string {
	label := n.Of(span)
	if span.GetCoarse() {
		label = "~ " + label
	}
	if span.GetState() != wire.SpanRan {
		label += " (" + span.GetState() + ")"
	}
	return label
}

// Headings names the columns of Cells.
func Headings() (headings []string) {
	for phase := range phaseCount {
		headings = append(headings, strings.ToUpper(phase.String()))
	}
	return headings
}

// Cells writes each phase's duration.
func (p *Phases) Cells() (cells []string) {
	for _, duration := range p {
		cells = append(cells, Took(duration))
	}
	return cells
}

// Took writes microseconds to the precision that people care for.
func Took(microseconds int64) string {
	switch duration := time.Duration(microseconds) * time.Microsecond; {
	case duration >= time.Minute:
		return duration.Round(time.Second).String()
	case duration >= 10*time.Millisecond:
		return duration.Round(time.Millisecond).String()
	case duration >= time.Millisecond:
		return duration.Round(100 * time.Microsecond).String()
	default:
		return duration.String()
	}
}
