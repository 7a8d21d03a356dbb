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

func TestTheOrderOfListingsTellsNothingOfEarlierSteps(t *testing.T) {
	var disk unix.Statfs_t
	if err := unix.Statfs(os.TempDir(), &disk); err != nil || disk.Type != unix.EXT4_SUPER_MAGIC {
		t.Skip("it takes ext4")
	}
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
