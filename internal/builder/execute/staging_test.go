package execute

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// copyInputs writes, as its output, all that the step sees.
var copyInputs = shell("cp -a /build /tmp/copy; mv /tmp/copy copy", "copy")

var copyAllButBulk = shell("mkdir /tmp/copy; find . -mindepth 1 -maxdepth 1 ! -name bulk -exec cp -at /tmp/copy {} +; mv /tmp/copy copy", "copy")

func numbered(prefix string, count, perDirectory int) files {
	tree := files{}
	for i := range count {
		tree[fmt.Sprintf("%s%d/f%d", prefix, i/perDirectory, i)] = fmt.Sprint(prefix, i)
	}
	return tree
}

// overlaid makes a tree too large to be copied for a step.
func overlaid(tree files) files {
	tree["bulk"] = strings.Repeat("x", 8<<20+1)
	return tree
}

// layered is a small tree at src that gets an overlay.
func (r *rig) layered() content.Mount { return r.mount("src", overlaid(numbered("d", 20, 5))) }

func (r *rig) layers() []string {
	layers, err := filepath.Glob(r.config.Dir + "/l*")
	if err != nil {
		r.Fatal(err)
	}
	return slices.DeleteFunc(layers, func(layer string) bool { // a large file has one of its own
		bulk, _ := filepath.Glob(layer + "/src/bulk")
		return len(bulk) > 0
	})
}

// edit changes one random path, also from a directory to a file and back.
func edit(random *rand.Rand, tree files) {
	paths := slices.Sorted(maps.Keys(tree))
	path := paths[random.IntN(len(paths))]
	switch random.IntN(8) {
	case 0:
		path += "/below"
	case 1:
		if strings.Count(path, "/") > 1 {
			path = filepath.Dir(path)
		}
	case 2:
		delete(tree, path)
		return
	case 3:
		path += "+"
	}
	maps.DeleteFunc(tree, func(other, _ string) bool {
		return strings.HasPrefix(other, path+"/") || strings.HasPrefix(path, other+"/")
	})
	tree[path] = []string{"/", "->elsewhere", "*same", "same", "", fmt.Sprint(random.Int())}[random.IntN(6)]
}

func TestAStepSeesExactlyItsInputsAsTheyDrift(t *testing.T) {
	for name, budget := range map[string]int64{"roomy": 1 << 30, "always evicting": 1} {
		t.Run(name, func(t *testing.T) {
			r, random := newRig(t, budget), rand.New(rand.NewPCG(1, 2))
			groups, bulk := []files{{}, {}, {}}, r.mounts(overlaid(files{}))
			for i := range 90 { // the groups share their directories
				groups[i%3][fmt.Sprintf("d%d/g%d-%d/f%d", i/30, i%3, i/15, i)] = fmt.Sprint(i)
			}
			for round := range 60 {
				edit(random, groups[random.IntN(3)])
				inputs := append(r.mounts(groups[0]), r.mount(".", groups[1]), r.mount("d1", groups[2]))
				if random.IntN(2) == 0 {
					inputs = append(inputs, r.mount(".", groups[2]))
				}
				want, _ := r.merge(inputs)
				if round%4 != 0 {
					inputs = append(inputs, bulk...)
				}
				for range 1 + round%2 { // a delta that is wanted twice becomes a layer
					if r.output(copyAllButBulk, inputs...) != want {
						t.Fatalf("round %d: the step saw another tree than its inputs", round)
					}
				}
			}
			if kept := len(r.layers()); budget == 1 && kept > 4 {
				t.Errorf("%d layers are kept beyond the budget", kept)
			}
		})
	}
}

func TestSimilarTreesThatArriveTogetherShareOneBase(t *testing.T) {
	r := newRig(t, 1<<30)
	var group sync.WaitGroup
	start := make(chan struct{})
	for i := range 12 {
		tree := numbered("d", 1100, 50)
		tree["d3/f150"] = fmt.Sprint("edit ", i)
		task := r.taskOf(shell("cat src/d3/f150 >out", "out"), []content.Mount{r.mount("src", tree)})
		want := r.node(tree["d3/f150"])
		group.Go(func() {
			<-start
			attempt, err := r.Run(t.Context(), task, Hooks{Starting: r.starting})
			defer attempt.Release()
			if err != nil || attempt.Outputs[0].Node != want {
				t.Errorf("commit %d: %v, %v", i, attempt.Outputs, err)
			}
		})
	}
	close(start)
	group.Wait()
	if layers := r.layers(); len(layers) != 1 {
		t.Errorf("layers: %v", layers)
	}
}

func TestADeltaThatKeepsRecurringBecomesABase(t *testing.T) {
	r, tree := newRig(t, 1<<30), overlaid(numbered("d", 100, 50))
	r.output(shell(": >out", "out"), r.mount("src", tree))
	for i := range 20 {
		tree[fmt.Sprint("d0/f", i)] = "edited"
	}
	for range 12 {
		r.output(shell(": >out", "out"), r.mount("src", tree))
	}
	r.stager.Close()
	if layers := r.layers(); len(layers) != 2 {
		t.Errorf("layers: %v", layers)
	}
}

func TestAKeptDeltaHidesOnlyItsOwnBase(t *testing.T) {
	r, tree := newRig(t, 1<<30), overlaid(numbered("d", 100, 50))
	r.output(copyInputs, r.mount("src", tree))
	delete(tree, "d0/f1")
	tree["d1/f51"] = "edited"
	other := numbered("d", 10, 50) // has d0/f1
	for _, inputs := range [][]content.Mount{
		{r.mount("src", tree)}, {r.mount("src", tree)}, {r.mount("src", tree), r.mount("src", other)},
		{r.mount("src", tree), r.mount("src", numbered("e", 200, 50))},
	} {
		if want, _ := r.merge(inputs); r.output(copyInputs, inputs...) != want {
			t.Fatal("the step saw another tree than its inputs")
		}
	}
}

func TestNothingOfAStepStaysInReusedDirectories(t *testing.T) {
	r := newRig(t, 1<<30)
	const look = `find . -printf '%p %y %m %Ts\n' | sort >/tmp/seen; lsattr -d . a a/b >>/tmp/seen 2>&1 || true; mv /tmp/seen a/b/out`
	for _, inputs := range [][]content.Mount{r.mounts(files{"in/x": "x"}), {r.mount("a", overlaid(numbered("d", 20, 5)))}} {
		want := r.output(shell(look, "a/b/out"), inputs...)
		for i := range 60 { // more than the work directories that take turns
			mess := []string{"chmod 700 . a/b", "chattr +d . a a/b || true", "mkdir -p x/y; ln -s /tmp x/y/z", "touch . a a/left"}[i%4]
			r.output(shell(mess+"; : >a/b/out", "a/b/out"), inputs...)
		}
		for range 50 {
			if got := r.output(shell(look, "a/b/out"), inputs...); got != want {
				t.Fatalf("saw\n%swant\n%s", r.bytes(got.Ref), r.bytes(want.Ref))
			}
		}
	}
}

func TestADeletedCopyOfAnInputIsGone(t *testing.T) {
	r := newRig(t, 1<<30)
	got := r.output(shell("rm d/gone; echo new >>d/edited", "d"), r.mounts(files{"d/gone": "x", "d/kept": "*y", "d/edited": "z"})...)
	if got != r.expected(files{"kept": "*y", "edited": "znew\n"}) {
		t.Error("the output is not what the step left")
	}
}

func TestOddFilesSurviveTwoBuilders(t *testing.T) {
	tree := files{
		"empty": "", "hollow": "/", "dangling": "->/no/such", "plain": "same", "tool": "*same", "large": strings.Repeat("x", 5<<20),
		"\xff\n ,:\\/-*": "odd", strings.Repeat("n", 255): "long", ".git/HEAD": "kept",
	}
	first, second := newRig(t, 1<<30), newRig(t, 1<<30)
	want := first.expected(tree)
	if got := first.output(copyInputs, first.mounts(tree)...); got != want {
		t.Fatal("the first builder changed the tree")
	}
	if got := second.output(copyInputs, second.mount(".", tree)); got != want {
		t.Fatal("the second builder changed the tree")
	}
}

func TestTimesOwnersAndModesAreFixed(t *testing.T) {
	r := newRig(t, 1<<30)
	made := r.output(shell("echo made >out; chmod 500 out", "out"))
	inputs := append(r.mounts(files{"a/link": "->b", "a/file": "x"}), r.layered(), content.Mount{Path: "made", Node: made})
	got := r.output(shell(`find . -printf '%y %m %U:%G %Ts\n' | sort -u >/tmp/seen; mv /tmp/seen o/p/out`, "o/p/out"), inputs...)
	want := ""
	for _, kind := range []string{"d 755", "f 644", "f 755", "l 777"} {
		want += fmt.Sprintf("%s 1000:1000 %d\n", kind, blobs.FixedTime)
	}
	if seen := string(r.bytes(got.Ref)); seen != want {
		t.Errorf("saw\n%swant\n%s", seen, want)
	}
}

func TestAStepCannotSpoilACachedInput(t *testing.T) {
	r := newRig(t, 1<<30)
	inputs := append(r.mounts(files{"loose": "x"}), r.layered())
	r.output(shell("for f in loose src/d0/f0; do echo bad >>$f; chmod 0 $f; done; rm -r src/d1; : >out", "out"), inputs...)
	if want, _ := r.merge(inputs); r.output(copyInputs, inputs...) != want {
		t.Error("the second step saw the first one's writes")
	}
}

func TestOneBlobAtMorePathsThanAFileCanHaveLinks(t *testing.T) {
	r, leaf, inputs := newRig(t, 4<<30), files{}, []content.Mount{}
	for i := range 1000 {
		leaf[fmt.Sprint(i)] = "x"
	}
	for i := range 70 {
		inputs = append(inputs, r.mount(fmt.Sprint(i), leaf))
	}
	got := r.output(shell("find . -type f -size 1c | wc -l >/tmp/n; mv /tmp/n out", "out"), content.Mount{Path: ".", Node: r.stored(inputs...)})
	if count := string(r.bytes(got.Ref)); count != "70000\n" {
		t.Errorf("saw %q files", count)
	}
}

func TestFreshToolsRunAtOnce(t *testing.T) {
	r := newRig(t, 1<<30)
	program, err := os.ReadFile("/bin/true")
	if err != nil {
		t.Fatal(err)
	}
	var group sync.WaitGroup
	for i := range 64 {
		task := r.taskOf(shell("./true; : >out", "out"), r.mounts(files{"true": fmt.Sprint("*", string(program), i/2)}))
		group.Go(func() {
			attempt, err := r.Run(t.Context(), task, Hooks{Starting: r.starting})
			if attempt.Release(); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
}

func TestEveryMissingFileIsReported(t *testing.T) {
	r := newRig(t, 1<<30)
	inputs := []content.Mount{r.mount("a", numbered("a", 20, 5)), r.mount("b", numbered("b", 20, 5)), {Path: "c", Node: r.node("c")}, r.layered()}
	for _, lost := range []string{"a3", "a19", "b7", "c"} {
		r.store.Delete(content.Sum([]byte(lost)))
	}
	_, err := r.try(copyInputs, inputs...)
	if missing, ok := errors.AsType[*content.MissingError](err); !ok || len(missing.Refs) != 4 {
		t.Fatalf("got %v", err)
	}
	for _, lost := range []string{"a3", "a19", "b7", "c"} {
		r.store.Put([]byte(lost))
	}
	r.output(copyInputs, inputs...)
}

func TestAnOutputServesTheNextStepWithoutAFetch(t *testing.T) {
	r := newRig(t, 1<<30)
	made := r.output(shell("echo first >out", "out"))
	r.store.Delete(made.Digest)
	r.output(shell("grep first in; : >out", "out"), content.Mount{Path: "in", Node: made})
}

func TestAPrefetchedTreeStagesANearbyOneWithoutItsFiles(t *testing.T) {
	r, tree := newRig(t, 1<<30), numbered("d", 1100, 50)
	if err := r.Prefetch(t.Context(), []content.Mount{r.mount("src", tree)}); err != nil || len(r.layers()) != 1 {
		t.Fatalf("layers %v, after %v", r.layers(), err)
	}
	tree["d3/f150"] = "edited"
	inputs := r.mount("src", tree)
	for i := range 1100 {
		r.store.Delete(content.Sum(fmt.Append(nil, "d", i)))
	}
	if got := r.bytes(r.output(shell("cat src/d3/f15[01] >out", "out"), inputs).Ref); string(got) != "editedd151" || len(r.layers()) != 1 {
		t.Errorf("got %q, with the layers %v", got, r.layers())
	}
}

func TestAStepSeesExactlyALargeTreeThatDriftsFromItsBase(t *testing.T) {
	r, random := newRig(t, 1<<30), rand.New(rand.NewPCG(3, 4))
	tree := numbered("d", 4500, 50)
	const look = "cd src; find . -printf '%p %y %s %l\\n' | sort | cksum >../out"
	var drifted bool
	for round := range 12 {
		for range 40 {
			edit(random, tree)
		}
		inputs := r.mount("src", tree)
		attempt, err := r.try(shell(look, "out"), inputs)
		if err != nil {
			t.Fatal(err)
		}
		if round%4 == 3 && attempt.Outputs[0].Node != r.freshOutput(shell(look, "out"), inputs) {
			t.Fatalf("round %d: the step saw another tree than on a new builder", round)
		}
		drifted = drifted || len(attempt.stage.Layers) > 3
	}
	const mostLayers = 6 // a base, the drift that is kept, and what is being built or removed
	if !drifted || len(r.layers()) > mostLayers {
		t.Errorf("drifted: %v; layers: %v", drifted, r.layers())
	}
}

// freshOutput runs a step on a new builder with the same store.
func (r *rig) freshOutput(command step.Command, inputs ...content.Mount) content.Node {
	config := r.config
	config.Dir = r.TempDir()
	executor, err := Open(config)
	if err != nil {
		r.Fatal(err)
	}
	defer executor.Close()
	return (&rig{TB: r.TB, Executor: executor, store: r.store, directories: r.directories}).output(command, inputs...)
}

func TestALargeFileIsCopiedOnceForAllTreesThatHoldIt(t *testing.T) {
	r := newRig(t, 1<<30)
	for i := range 4 {
		tree := overlaid(numbered(fmt.Sprint("unlike", i, "-"), 10*i, 5))
		tree["deep/er/twin"] = tree["bulk"]
		inputs := r.mount("src", tree)
		if want, _ := r.merge([]content.Mount{inputs}); r.output(copyInputs, inputs) != want {
			t.Errorf("step %d saw another tree than its inputs", i)
		}
	}
	if copies := append(r.find("l*/src/bulk"), r.find("l*/src/deep/er/twin")...); len(copies) != 2 {
		t.Errorf("copies: %v", copies)
	}
}
