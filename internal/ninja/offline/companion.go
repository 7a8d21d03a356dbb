package offline

// This file hands on the order in which an edge wrote its files, for a later command that may ask with no sign of it.
//
// That order differs between runs, so it cannot be among the outputs that --check compares. The edge has a companion:
// an unreproducible step that runs the command again if there is an order to learn, and gives only what does not
// repeat. An edge that is unreproducible anyway is its own companion.

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Among the parts:
const (
	// FirstNotesFile is a companion's input with the notes of its edge.
	FirstNotesFile = "first.json"
	// CompanionLayer is what a companion adds to the inputs of later edges.
	CompanionLayer = "companion"

	companionsDir = "companions" // for each edge, its companionFile and what it lends of ~/.cache
	companionFile = "notes.json"
	// offsetsDir has the offsets on which an edge's notes rest, for steps that wait for no companion.
	offsetsDir = "offsets"
)

// NotesFile returns where an edge's notes are among the parts.
func NotesFile(edge string) string { return notesDir + "/" + Key(edge) }

// companionNotes are what a companion tells the edges after it.
type companionNotes struct {
	Offsets map[string]int64 `json:",omitempty"` // in nanoseconds from the edge's tick, by the Key of a path
	Loan    loan             `json:",omitzero"`
}

// needCompanion reports whether these notes of a first run leave something out.
func (n notes) needCompanion() bool { return n.Start == 0 && sharesTicks(n.Changes) || n.Outcome != "" }

// beginCompanion returns the notes of the first run.
func beginCompanion() (first notes, _ error) {
	err := readJSON(filepath.Join(PartsDir, FirstNotesFile), &first)
	return first, errors.Join(err, os.MkdirAll(filepath.Join(PartsDir, CompanionLayer), 0o755))
}

// writeCompanion takes the notes of this run.
func (r Run) writeCompanion(noted notes, lent loan) error {
	dir, timed := filepath.Join(PartsDir, companionsDir, Key(r.Name)), lent.Changes
	if r.Companion {
		first, err := beginCompanion()
		if err != nil {
			return err
		}
		dir = filepath.Join(PartsDir, CompanionLayer, PartsMount, companionsDir, Key(r.Name))
		lent.Unsure = lent.Unsure || first.Outcome != noted.Outcome
	}
	if r.Companion || noted.Start == 0 {
		timed = slices.Concat(timed, noted.Changes)
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	lent.Unsure = lent.Unsure || lent.copyTo(dir) != nil
	return writeJSON(filepath.Join(dir, companionFile), companionNotes{offsetsOf(timed), lent})
}

// offsetsOf keeps the order of the files that have the clock's time, also for tools that compare whole seconds.
// It keeps no more, so that two runs often agree and the edges behind them are hits.
func offsetsOf(changes []Change) map[string]int64 {
	offsets := map[string]int64{}
	for _, change := range changes {
		if info, err := peek(change.Path); err == nil && change.Time == nil && change.Tick == 0 {
			offsets[Key(string(change.Path))] = info.ModTime().UnixNano()
		}
	}
	times := slices.Compact(slices.Sorted(maps.Values(offsets)))
	gap, places := min(int64(time.Millisecond), tick/int64(len(times)+1)), map[int64]int64{}
	for i := 1; i < len(times); i++ {
		places[times[i]] = places[times[i-1]] + gap
		if (times[i]-times[0])/tick != (times[i-1]-times[0])/tick {
			places[times[i]] += tick
		}
	}
	for key, modified := range offsets {
		offsets[key] = places[modified]
	}
	return offsets
}

// companionOf returns nothing for an edge that had no companion, or for which this step has not waited.
func (p *Plan) companionOf(edge int) (noted companionNotes, _ error) {
	if e := p.Edges[edge]; !e.Plain && !e.Phony {
		for _, file := range []string{companionsDir + "/" + Key(e.Name) + "/" + companionFile, offsetsDir + "/" + Key(e.Name)} {
			if err := readJSON(filepath.Join(PartsDir, file), &noted); !errors.Is(err, fs.ErrNotExist) {
				return noted, err
			}
		}
	}
	return noted, nil
}

// eachCompanion visits those of an edge's ancestors, in the plan's order.
func (p *Plan) eachCompanion(edge int, visit func(int, companionNotes) error) error {
	for i, needed := range p.ancestors(edge) {
		if !needed {
			continue
		} else if noted, err := p.companionOf(i); err != nil {
			return err
		} else if err := visit(i, noted); err != nil {
			return err
		}
	}
	return nil
}

// passOnOffsets is for an edge that has kept or copied a tick, which means nothing without them.
func (p *Plan) passOnOffsets(edge int) error {
	return p.eachCompanion(edge, func(i int, noted companionNotes) error {
		if len(noted.Offsets) == 0 {
			return nil
		}
		dir := filepath.Join(PartsDir, offsetsDir)
		return errors.Join(os.MkdirAll(dir, 0o755),
			writeJSON(filepath.Join(dir, Key(p.Edges[i].Name)), companionNotes{Offsets: noted.Offsets}))
	})
}
