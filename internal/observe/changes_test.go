package observe_test

import (
	"math/rand/v2"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
)

// A forest holds small random trees over the same few names.
type forest struct {
	*rand.Rand
	directories map[content.Ref]*content.Directory
}

func (f forest) open(ref content.Ref) *content.Directory { return f.directories[ref] }

func (f forest) directory(depth int) content.Node {
	var entries []content.Entry
	for _, name := range []string{"a", "a.h"} {
		switch kind := f.IntN(5 + 4*depth); {
		case kind >= 5:
			entries = append(entries, content.Entry{Name: name, Node: f.directory(depth - 1)})
		case kind >= 2:
			file := content.File(content.RefOf([]byte{byte(kind % 2), 0}[:1+f.IntN(2)]), kind == 4)
			entries = append(entries, content.Entry{Name: name, Node: file})
		case kind == 1:
			entries = append(entries, content.Entry{Name: name, Node: content.Link("\x00")})
		}
	}
	directory := content.NewDirectory(entries)
	f.directories[directory.Ref] = directory
	return directory.Node()
}

func TestOutlinesMeetWhereverFingerprintsDiffer(t *testing.T) {
	f := forest{rand.New(rand.NewPCG(1, 2)), map[content.Ref]*content.Directory{}}
	paths := []string{".", "a", "a.h", "a.h/a", "a/a", "a/a.h", "a/a/a", "a/a/a.h"}
	sights := []observe.Sight{observe.Exists, observe.Sized, observe.Node, observe.Names, observe.Whole}
	spared := 0
	for round := range 20_000 {
		record := &observe.Record{}
		for _, path := range paths {
			if f.IntN(5) == 0 {
				record.Looks = append(record.Looks, observe.Look{Path: path, Sight: sights[f.IntN(len(sights))]})
			}
		}
		before, after := f.directory(2).Ref, f.directory(2).Ref
		was, _ := observe.Fingerprint(record, before, f.open)
		now, _ := observe.Fingerprint(record, after, f.open)
		changes := observe.Compare(before, after, func(ref content.Ref) *content.Directory {
			if round%2 == 0 && ref.Digest[0]%4 == 0 {
				return nil
			}
			return f.open(ref)
		}).Changes
		if record.Outline().Meets(changes) {
			continue
		}
		if was != now {
			t.Fatalf("round %d: %v misses a change", round, record.Looks)
		}
		spared += len(record.Looks)
	}
	if spared < 500 {
		t.Errorf("only %d looks were spared", spared)
	}
}
