package usage

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// A board holds between so many names and twice as many, once it is full. One that it drops loses its count.
	slowestNames, countedNames = 100, 500

	shown      = 10
	maxCounted = 100_000
)

// A board keeps the full names of steps with the highest figures. Its rows are never changed.
type board struct {
	rows  map[string]*wire.StepUsage
	floor int64 // the lowest figure that outlasted the last cut
}

func fullName(row *wire.StepUsage) string {
	return step.FullName(string(row.GetRoute()), string(row.GetName()))
}

// A rule makes one row of two for the same name, of which the first may be nil.
type rule func(earlier, later *wire.StepUsage) *wire.StepUsage

func longest(earlier, later *wire.StepUsage) *wire.StepUsage {
	if earlier.GetFigure() > later.GetFigure() {
		return earlier
	}
	return later
}

func total(earlier, later *wire.StepUsage) *wire.StepUsage {
	figure := earlier.GetFigure() + later.GetFigure()
	return &wire.StepUsage{Name: later.GetName(), Route: later.GetRoute(), Figure: figure, Build: later.GetBuild(), Id: later.GetId()}
}

func example(build *wire.Build, span *wire.Span, figure int64) *wire.StepUsage {
	return &wire.StepUsage{Name: span.GetName(), Route: span.GetRoute(), Figure: figure, Build: build.GetId(), Id: slices.Clone(span.GetId())}
}

func (b *board) add(row *wire.StepUsage, combine rule, boardNames int) {
	if b.put(row, combine); len(b.rows) > 2*boardNames {
		ranked := b.top(len(b.rows))
		for _, cut := range ranked[boardNames:] {
			delete(b.rows, fullName(cut))
		}
		b.floor = ranked[boardNames-1].GetFigure()
	}
}

func (b *board) put(row *wire.StepUsage, combine rule) {
	if b.rows == nil {
		b.rows = map[string]*wire.StepUsage{}
	}
	b.rows[fullName(row)] = combine(b.rows[fullName(row)], row)
}

func (b *board) merge(later *board, combine rule) {
	for _, row := range later.rows {
		b.put(row, combine)
	}
}

func (b *board) top(count int) []*wire.StepUsage {
	ranked := slices.SortedFunc(maps.Values(b.rows), func(a, b *wire.StepUsage) int {
		return cmp.Or(cmp.Compare(b.GetFigure(), a.GetFigure()), bytes.Compare(a.GetName(), b.GetName()), bytes.Compare(a.GetRoute(), b.GetRoute()))
	})
	return ranked[:min(len(ranked), count)]
}

// numberOf tells a run from others of its step by the microseconds that its builder reported.
func numberOf(span *wire.Span) uint64 {
	key, timing := timeline.KeyOf(span.GetId()), span.GetTiming()
	return binary.BigEndian.Uint64(key[:]) ^ uint64(timing.GetStage())<<32 ^ uint64(timing.GetRun())
}

// isNewRun is false if another build waited for the same run.
func (l *Log) isNewRun(key uint64) bool {
	if l.counted[key] || l.countedBefore[key] {
		return false
	}
	if l.counted == nil || len(l.counted) == maxCounted {
		l.counted, l.countedBefore = map[uint64]bool{}, l.counted
	}
	l.counted[key] = true
	return true
}
