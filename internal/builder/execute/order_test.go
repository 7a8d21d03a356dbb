package execute

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/content"
)

func needExt4(t *testing.T) {
	var disk unix.Statfs_t
	if err := unix.Statfs(os.TempDir(), &disk); err != nil || disk.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("it takes ext4")
	}
}

func TestTheOrderOfListingsTellsNothingOfEarlierSteps(t *testing.T) {
	needExt4(t)
	list := printing("find src; ")
	for seed := range uint64(4) {
		r, random := newRig(t, 1<<30), rand.New(rand.NewPCG(seed, 23))
		bulk := r.mounts(overlaid(files{}))
		tree := numbered("d", 60, 6)
		for round := range 8 {
			want := r.output(list, r.mount("src", tree)) // with copies
			halves := []files{{}, {}}
			for path, value := range tree {
				halves[content.Sum([]byte(path))[0]%2][path] = value
			}
			whole := []content.Mount{r.mount("src", tree)}
			// A delta that is wanted twice becomes a layer.
			for _, inputs := range [][]content.Mount{whole, whole, {r.mount("src", halves[0]), r.mount("src", halves[1])}} {
				if got := r.output(list, append(inputs, bulk...)...); got != want {
					t.Fatalf("with seed %d, round %d and %d mounts, the step saw\n%swant\n%s", seed, round, len(inputs), r.bytes(got.Ref), r.bytes(want.Ref))
				}
			}
			tree = maps.Clone(tree)
			for range 3 {
				edit(random, tree)
			}
			tree[fmt.Sprint("new", round)] = "x"
		}
	}
}

func TestTheOrderOfListingsTellsNothingOfNamesThatEarlierStepsHad(t *testing.T) {
	needExt4(t)
	tree := numbered("d", 60, 6)
	earlier, script := maps.Clone(tree), ""
	for i := range 6 {
		name := fmt.Sprint("made", i)
		earlier[name], script = "checked in", script+": >src/"+name+"; "
	}
	list := printing(script + "ls -U src; ")
	fresh, used := newRig(t, 1<<30), newRig(t, 1<<30)
	run := func(r *rig, tree files) string {
		return string(r.bytes(r.output(list, append(r.mounts(overlaid(files{})), r.mount("src", tree))...).Ref))
	}
	run(used, earlier)
	if got, want := run(used, tree), run(fresh, tree); got != want {
		t.Errorf("the step saw\n%swant\n%s", got, want)
	}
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
