package execute

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
)

func TestTheOrderOfListingsTellsNothingOfEarlierSteps(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		list := printing("find src; ")
		for seed := range uint64(2) {
			r, random := m.newRig(t, 1<<30), rand.New(rand.NewPCG(seed, 23))
			bulk := r.mounts(overlaid(files{}))
			tree := numbered("d", 60, 6)
			for round := range 8 {
				fresh := m.newRig(t, 1<<30)
				want := fresh.output(list, fresh.mount("src", tree), fresh.mounts(overlaid(files{}))[0])
				halves := []files{{}, {}}
				for path, value := range tree {
					halves[content.Sum([]byte(path))[0]%2][path] = value
				}
				whole := []content.Mount{r.mount("src", tree)}
				for _, inputs := range [][]content.Mount{whole, whole, {r.mount("src", halves[0]), r.mount("src", halves[1])}} {
					if got := r.output(list, append(inputs, bulk...)...); got != want {
						t.Fatalf(
							"with seed %d, round %d and %d mounts, the step saw\n%swant\n%s",
							seed,
							round,
							len(inputs),
							r.bytes(got.Ref),
							fresh.bytes(want.Ref),
						)
					}
				}
				tree = maps.Clone(tree)
				for range 3 {
					edit(random, tree)
				}
				tree[fmt.Sprint("new", round)] = "x"
			}
		}
	})
}

func TestTheOrderOfListingsTellsNothingOfNamesThatEarlierStepsHad(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		tree := numbered("d", 60, 6)
		earlier, script := maps.Clone(tree), ""
		for i := range 6 {
			name := fmt.Sprint("made", i)
			earlier[name], script = "checked in", script+": >src/"+name+"; "
		}
		list := printing(script + "ls -U src; ")
		fresh, used := m.newRig(t, 1<<30), m.newRig(t, 1<<30)
		run := func(r *rig, tree files) string {
			return string(r.bytes(r.output(list, append(r.mounts(overlaid(files{})), r.mount("src", tree))...).Ref))
		}
		run(used, earlier)
		if got, want := run(used, tree), run(fresh, tree); got != want {
			t.Errorf("the step saw\n%swant\n%s", got, want)
		}
	})
}

func TestLayersMayPutADirectoryInPlaceOfAFile(t *testing.T) {
	r := newRig(t, 1<<30)
	base, one := overlaid(numbered("other", 40, 10)), files{}
	base["d"] = "a file"
	for i := range 20 {
		one[fmt.Sprint("d/a", i)] = "a"
	}
	var layers []content.Mount
	for _, tree := range []files{base, one, {"d/b": "b"}} {
		layers = append(layers, r.mount(content.LayerPath, tree))
	}
	if got := r.bytes(r.output(shell("cat d/a1 d/b >out", "out"), layers...).Ref); string(got) != "ab" {
		t.Errorf("got %q", got)
	}
}

func TestDirectoriesLookAlikeOnEveryFileSystem(t *testing.T) {
	const script = "mkdir d; touch d/a d/b d/c; { stat -c '%s %h' d src; ls -U d src; } >out"
	for _, tree := range []files{sampleTree(), overlaid(sampleTree())} {
		inMemory, err := os.MkdirTemp("/dev/shm", "quarry-test-")
		if err != nil {
			t.Skip(err)
		}
		t.Cleanup(func() { _ = sandbox.RemoveAll(inMemory) })
		one, other := newRig(t, 1<<30), mode(*chosenMode).openRig(t, Config{Dir: inMemory, CacheBytes: 1 << 30})
		attempt, err := one.try(shell(script, "out"), one.mount("src", tree))
		if err == nil && attempt.stage.Space.OnDisk() {
			t.Skip("this kernel keeps an unguarded step's files on disk")
		}
		if err != nil || attempt.Outputs[0].Node != other.output(shell(script, "out"), other.mount("src", tree)) {
			t.Errorf("one identity had two results: %v", err)
		}
	}
}
