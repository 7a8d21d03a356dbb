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

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/step"
)

// copyInputs writes, as its output, all that the step sees.
var copyInputs = shell("cp -a /build /tmp/copy; mv /tmp/copy copy", "copy")

var copyAllButBulk = shell(
	"mkdir /tmp/copy; find . -mindepth 1 -maxdepth 1 ! -name bulk -exec cp -at /tmp/copy {} +; mv /tmp/copy copy",
	"copy",
)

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
	inEachMode(t, func(t *testing.T, m mode) {
		for name, budget := range map[string]int64{"roomy": 1 << 30, "always evicting": 1} {
			t.Run(name, func(t *testing.T) {
				r, random := m.newRig(t, budget), rand.New(rand.NewPCG(1, 2))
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
					for range 1 + round%2 {
						if r.output(copyAllButBulk, inputs...) != want {
							t.Fatalf("round %d: the step saw another tree than its inputs", round)
						}
					}
				}
			})
		}
	})
}

func TestNothingOfAStepStaysInReusedDirectories(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		const look = `find . -printf '%p %y %m %Ts\n' | sort >/tmp/seen; lsattr -d . a a/b >>/tmp/seen 2>&1 || true; mv /tmp/seen a/b/out`
		for _, inputs := range [][]content.Mount{r.mounts(files{"in/x": "x"}), {r.mount("a", overlaid(numbered("d", 20, 5)))}} {
			want := r.output(shell(look, "a/b/out"), inputs...)
			for i := range 12 {
				mess := []string{"chmod 700 . a/b", "chattr +d . a a/b || true", "mkdir -p x/y; ln -s /tmp x/y/z", "touch . a a/left"}[i%4]
				r.output(shell(mess+"; : >a/b/out", "a/b/out"), inputs...)
			}
			for range 10 {
				if got := r.output(shell(look, "a/b/out"), inputs...); got != want {
					t.Fatalf("saw\n%swant\n%s", r.bytes(got.Ref), r.bytes(want.Ref))
				}
			}
		}
	})
}

func TestADeletedCopyOfAnInputIsGone(t *testing.T) {
	r := newRig(t, 1<<30)
	got := r.output(
		shell("rm d/gone; echo new >>d/edited", "d"),
		r.mounts(files{"d/gone": "x", "d/kept": "*y", "d/edited": "z"})...)
	if got != r.expected(files{"kept": "*y", "edited": "znew\n"}) {
		t.Error("the output is not what the step left")
	}
}

func TestOddFilesSurviveTwoBuilders(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		tree := files{
			"empty":                  "",
			"hollow":                 "/",
			"dangling":               "->/no/such",
			"plain":                  "same",
			"tool":                   "*same",
			"large":                  strings.Repeat("x", 5<<20),
			"\xff\n ,:\\/-*":         "odd",
			strings.Repeat("n", 255): "long",
			".git/HEAD":              "kept",
		}
		first, second := m.newRig(t, 1<<30), m.newRig(t, 1<<30)
		want := first.expected(tree)
		if got := first.output(copyInputs, first.mounts(tree)...); got != want {
			t.Fatal("the first builder changed the tree")
		}
		if got := second.output(copyInputs, second.mount(".", tree)); got != want {
			t.Fatal("the second builder changed the tree")
		}
	})
}

func TestTimesOwnersAndModesAreFixed(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		made := r.output(shell("echo made >out; chmod 500 out", "out"))
		inputs := append(
			r.mounts(files{"a/link": "->b", "a/file": "x"}),
			r.layered(),
			content.Mount{Path: "made", Node: made},
		)
		got := r.output(
			shell(`find . -printf '%y %m %U:%G %Ts\n' | sort -u >/tmp/seen; mv /tmp/seen o/p/out`, "o/p/out"),
			inputs...)
		want := ""
		for _, kind := range []string{"d 755", "f 644", "f 755", "l 777"} {
			want += fmt.Sprintf("%s 1000:1000 %d\n", kind, blobs.FixedTime)
		}
		if seen := string(r.bytes(got.Ref)); seen != want {
			t.Errorf("saw\n%swant\n%s", seen, want)
		}
	})
}

func TestAStepCannotSpoilACachedInput(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		inputs := append(r.mounts(files{"loose": "x"}), r.layered())
		r.output(
			shell("for f in loose src/d0/f0; do echo bad >>$f; chmod 0 $f; done; rm -r src/d1; : >out", "out"),
			inputs...)
		if want, _ := r.merge(inputs); r.output(copyInputs, inputs...) != want {
			t.Error("the second step saw the first one's writes")
		}
	})
}

func TestOneBlobAtMorePathsThanAFileCanHaveLinks(t *testing.T) {
	r, leaf, inputs := newRig(t, 4<<30), files{}, []content.Mount{}
	for i := range 1000 {
		leaf[fmt.Sprint(i)] = "x"
	}
	for i := range 70 {
		inputs = append(inputs, r.mount(fmt.Sprint(i), leaf))
	}
	got := r.output(
		shell("find . -type f -size 1c | wc -l >/tmp/n; mv /tmp/n out", "out"),
		content.Mount{Path: ".", Node: r.stored(inputs...)},
	)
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
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		inputs := []content.Mount{
			r.mount("a", numbered("a", 20, 5)),
			r.mount("b", numbered("b", 20, 5)),
			{Path: "c", Node: r.node("c")},
			r.layered(),
		}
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
	})
}

func TestAnOutputServesTheNextStepWithoutAFetch(t *testing.T) {
	r := newRig(t, 1<<30)
	made := r.output(shell("echo first >out", "out"))
	r.store.Delete(made.Digest)
	r.output(shell("grep first in; : >out", "out"), content.Mount{Path: "in", Node: made})
}

func TestAPrefetchedTreeStagesANearbyOneWithoutItsFiles(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r, tree := m.newRig(t, 1<<30), numbered("d", 1100, 50)
		if err := r.prefetch(r.mount("src", tree)); err != nil {
			t.Fatal(err)
		}
		tree["d3/f150"] = "edited"
		inputs := r.mount("src", tree)
		for i := range 1100 {
			r.store.Delete(content.Sum(fmt.Append(nil, "d", i)))
		}
		if got := r.bytes(r.output(shell("cat src/d3/f15[01] >out", "out"), inputs).Ref); string(got) != "editedd151" {
			t.Errorf("got %q", got)
		}
	})
}

func TestStepsWithSimilarTreesAtOnceEachSeeTheirOwn(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		var group sync.WaitGroup
		for seed := range uint64(4) { // they take each other's views
			random, tree := rand.New(rand.NewPCG(seed, 0)), numbered("d", 60, 6)
			var tasks []*step.Task
			var wanted []content.Node
			for range 15 {
				edit(random, tree)
				tasks = append(tasks, r.taskOf(copyAllButBulk, r.mounts(overlaid(maps.Clone(tree)))))
				wanted = append(wanted, r.expected(tree))
			}
			group.Go(func() {
				for i, task := range tasks {
					attempt, err := r.Run(t.Context(), task, Hooks{})
					if attempt.Release(); err != nil || attempt.Outputs[0].Node != wanted[i] {
						t.Errorf("seed %d, round %d: the step saw another tree than its inputs: %v", seed, i, err)
					}
				}
			})
		}
		group.Wait()
	})
}
