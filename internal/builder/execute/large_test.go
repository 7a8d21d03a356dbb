package execute

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestAStepSeesExactlyItsInputsAsLargeFilesComeAndGo(t *testing.T) {
	look := shell(`test -z "$(find . -type f ! -links 1)"; `+copyAllButBulk.Run[2], "copy")
	for seed := range uint64(2) {
		r, random := newRig(t, []int64{1 << 30, 1}[seed%2]), rand.New(rand.NewPCG(seed, 7))
		tree, bulk := numbered("d", 30, 10), r.mounts(overlaid(files{}))
		for round := range 20 {
			for range 1 + random.IntN(4) {
				edit(random, tree)
			}
			paths := slices.Sorted(maps.Keys(tree))
			for range random.IntN(3) {
				tree[paths[random.IntN(len(paths))]] = strings.Repeat(fmt.Sprint(random.IntN(3)), 1<<20)
			}
			inputs := r.mounts(tree)
			if random.IntN(2) == 0 {
				inputs = append(inputs[:0], r.mount(".", tree))
			}
			if r.output(look, append(inputs, bulk...)...) != r.expected(tree) {
				t.Fatalf("seed %d, round %d: the step saw another tree than its inputs", seed, round)
			}
		}
	}
}
