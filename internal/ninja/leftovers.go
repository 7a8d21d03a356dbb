package ninja

import (
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
)

// findLeftovers logs the undeclared files that commands wrote while real ninja ran them, so that they are not taken
// for sources. Nobody observed those commands. But such a file was born, and last written, while one of them ran.
func (b *build) findLeftovers() {
	var generating, building []logs.Span
	for _, span := range b.spans {
		switch node := b.graph.Nodes[span.Output]; {
		case node == nil || node.Producer == nil:
			building = append(building, span)
		case b.generators[node.Producer] || node.Producer.Generator():
			generating = append(generating, span)
		case !node.Producer.Console():
			building = append(building, span)
		}
	}
	if b.spans = nil; len(building) == 0 {
		return
	}
	building = joinSpans(building)
	_ = filepath.WalkDir(b.runner.Dir, func(name string, entry fs.DirEntry, err error) error { // what cannot be read stays a source
		if err != nil || slices.Contains(bookkeeping, entry.Name()) || entry.Name() == ".git" {
			return skip(entry)
		}
		id := b.files.Below(disk.Root, name)
		if entry.IsDir() || slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.declares(id) }) {
			return nil
		}
		// Files' times are coarse. Among sources, one from the first or last moments of a build may as well be the user's.
		margin := logs.ClockTick / 2
		if b.layout.Separate {
			margin = -margin
		}
		born, stat := disk.Born(name), b.files.Stat(id)
		generated := during(generating, born, -logs.ClockTick) && (born < b.manifestTime || !b.layout.Separate)
		logged := b.logs.Undeclared(b.relative(name))
		known := !logged.IsZero() && born <= logged.UnixNano() ||
			slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.leaves(id) && m.record.Write(id).Before == disk.Absent })
		if (known || during(building, born, margin)) && during(building, stat.Changed, margin) && stat.Changed <= b.logTime && !generated {
			b.logUndeclared(id)
		}
		return nil
	})
}

// logUndeclared names a file from the build directory, so that the entry holds if the checkout is moved.
func (b *build) logUndeclared(id disk.ID) {
	b.logs.RecordUndeclared(b.relative(b.files.Path(id)), time.Unix(0, b.files.Stat(id).Modified))
}

func (b *build) relative(absolute string) string {
	relative, _ := filepath.Rel(b.runner.Dir, absolute) // both are absolute
	return relative
}

func skip(entry fs.DirEntry) error {
	if entry != nil && entry.IsDir() {
		return fs.SkipDir
	}
	return nil
}

// joinSpans makes one of those that follow each other closely.
func joinSpans(spans []logs.Span) (joined []logs.Span) {
	slices.SortFunc(spans, func(a, b logs.Span) int { return a.Start.Compare(b.Start) })
	for _, span := range spans {
		if last := len(joined) - 1; last < 0 || span.Start.After(joined[last].End.Add(logs.ClockTick/5)) {
			joined = append(joined, span)
		} else if span.End.After(joined[last].End) {
			joined[last].End = span.End
		}
	}
	return joined
}

// during reports whether a time lies in one of the spans, at least margin from its ends.
func during(spans []logs.Span, at int64, margin time.Duration) bool {
	return slices.ContainsFunc(spans, func(s logs.Span) bool {
		return s.Start.Add(margin).UnixNano() <= at && at <= s.End.Add(-margin).UnixNano()
	})
}
