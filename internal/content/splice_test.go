package content_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func (s shelf) directoryOf(nodes map[string]content.Node) content.Node {
	var entries []content.Entry
	for name, node := range nodes {
		entries = append(entries, content.Entry{Name: name, Node: node})
	}
	return s.directory(entries...)
}

func TestAFewChangesToALargeDirectory(t *testing.T) {
	random, s := rand.New(rand.NewPCG(1, 0)), shelf{}
	name := func() string {
		number := random.IntN(600)
		return fmt.Sprint(number, strings.Repeat("x", number%7*30))
	}
	nodes := []content.Node{file("a"), file(""), content.Link("target"), s.directory()}
	pick := func(count int) map[string]content.Node {
		picked := map[string]content.Node{}
		for range count {
			picked[name()] = nodes[random.IntN(len(nodes))]
		}
		return picked
	}
	var bases []map[string]content.Node // more than a merge keeps at hand
	for range 6 {
		bases = append(bases, pick(300))
	}
	for round := range 2000 {
		base, added, layer := bases[random.IntN(len(bases))], pick(random.IntN(3)), pick(random.IntN(12))
		mounts := []content.Mount{{Path: ".", Node: s.directoryOf(base)}, {Path: content.LayerPath, Node: s.directoryOf(layer)}}
		want, conflicts := maps.Clone(base), false
		for name, node := range added {
			old, taken := base[name]
			want[name], conflicts = node, conflicts || taken && old != node
			mounts = append(mounts, content.Mount{Path: name, Node: node})
		}
		if maps.Copy(want, layer); round%2 == 1 { // the large one lies over the others instead
			mounts = []content.Mount{{Path: ".", Node: s.directoryOf(layer)}, {Path: content.LayerPath, Node: s.directoryOf(base)}}
			want, conflicts = maps.Clone(layer), false
			maps.Copy(want, base)
		}
		root, made, err := content.Merge(mounts, s.get)
		if _, conflict := errors.AsType[*content.ConflictError](err); conflict != conflicts {
			t.Fatalf("round %d: got %v", round, err)
		} else if conflict {
			continue
		}
		alone, _, _ := content.MergeRoot(content.MaxMergeEntries, mounts, s.get)
		if wanted := s.directoryOf(want); root != wanted || alone != wanted || !slices.Equal(made[len(made)-1].Entries, s[wanted.Ref].Entries) {
			t.Fatalf("round %d: got %v and %v, want %v", round, root, alone, wanted)
		}
	}
}
