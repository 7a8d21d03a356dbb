package ninja

import (
	"fmt"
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
	var generating, configuring, building []logs.Span
	for _, span := range b.spans {
		switch node := b.graph.Nodes[span.Output]; {
		case node == nil || node.Producer == nil:
			building = append(building, span)
		case b.generators[node.Producer] || node.Producer.Generator():
			// What came after the manifest may as well be an edge's. If not, a regeneration brings it back.
			generating = append(generating, span)
			configuring = append(configuring, logs.Span{Start: span.Start.Add(-logs.ClockTick), End: span.Made.Add(-1)})
		case !node.Producer.Console() && (!span.Unsure || !node.Producer.Restat()):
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
		born, stat := disk.Born(name), b.files.Stat(id)
		logged := b.logs.Undeclared(b.relative(name))
		known := !logged.IsZero() && born <= logged.UnixNano() ||
			slices.ContainsFunc(b.makersOf(id), func(m *task) bool { return m.leaves(id) && m.record.Write(id).Before == disk.Absent })
		whileBuilding := func(margin time.Duration) bool {
			return (known || during(building, born, margin)) && during(building, stat.Changed, margin)
		}
		// Files' times are coarse. Among sources, one from the first or last moments of a build may as well be the user's.
		switch {
		case !whileBuilding(-logs.ClockTick/2) || stat.Changed > b.logTime || during(configuring, born, 0):
		case b.layout.Separate || known || whileBuilding(logs.ClockTick/2) && !during(generating, born, -logs.ClockTick):
			b.logUndeclared(id)
		case b.graph.Nodes[b.relative(name)] == nil:
			b.borderline = append(b.borderline, id)
		}
		return nil
	})
}

// reportLeftovers tells of the files among the sources that an edge has looked for, and that may be the user's or a build's.
func (b *build) reportLeftovers() (err error) {
	doubtful := map[disk.ID]bool{}
	for _, id := range b.borderline {
		doubtful[id] = !b.isTracked(id)
	}
	for id := range b.makers {
		if m := b.deadMaker(id); m != nil && m.isUnknown() && !b.isScratch(id) {
			doubtful[id] = true
		}
	}
	for _, t := range b.tasks {
		if len(doubtful) == 0 || t.record == nil {
			continue
		}
		t.record.Files(func(id *disk.ID) {
			switch {
			case !doubtful[*id]:
			case b.deadMaker(*id) == nil:
				b.noteOnce("warning: " + b.files.Path(*id) + " appeared just as ninja began or ended, and is taken for a source; remove it if it is not yours")
			case err == nil:
				err = fmt.Errorf("%s looks for %s, which appeared during an earlier build, and which no edge makes now; remove it, or touch it if it is yours", t.name, b.files.Path(*id))
			}
		})
	}
	return err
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
