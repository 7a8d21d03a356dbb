package execute

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// keepCopies runs steps on inputs until several were given the last one's copies, and returns the directory of those.
func (r *rig) keepCopies(inputs ...content.Mount) string {
	r.Helper()
	const wanted = 5 // from then on they are mapped
	last, reuses := "", 0
	for range 25 {
		attempt, err := r.try(shell(": >out", "out"), inputs...)
		if err != nil {
			r.Fatal(err)
		}
		if reuses++; attempt.stage.Upper != last || len(attempt.stage.Layers) > 0 {
			reuses = 0
		} else if reuses == wanted {
			return last
		}
		last = attempt.stage.Upper
	}
	r.Skip("this file system cannot keep copies")
	return ""
}

func headers() files {
	tree := numbered("d", 20, 5)
	maps.Copy(tree, files{"link": "->d0", "hollow": "/", "tool": "*tool"})
	return tree
}

func TestNothingOfAStepStaysInItsCopies(t *testing.T) {
	r := newRig(t, 1<<30)
	inputs := r.mounts(headers())
	look := shell(`exec >/tmp/seen; find . -printf '%p %y %m %s %n %Ts %As %l\n'; cat d*/*; lsattr -aR . 2>&1 || true; mv /tmp/seen o/out`, "o/out")
	r.keepCopies(inputs...)
	want := r.output(look, inputs...)
	for _, mess := range []string{
		"cat d*/* link/* >/dev/null; ls -R",
		"printf X 1<>d0/f0; touch -r d0/f1 d0/f0",
		"cp -p d0/f1 new; mv new d0/f0",
		"mv d0/f0 x; mv d0/f1 d0/f0; mv x d0/f1",
		"mv d0 x; mv d1 d0; mv x d1",
		"mv d0 x; ln -s x d0",
		"rm d0/f0", ": >d0/f0", "rmdir hollow", "ln -sfn d1 link", "ln d0/f0 second",
		"chmod 600 d0/f0", "chmod 700 d0", "chmod 0 hollow", "chmod g+s .",
		"touch -a d0/f0", "touch -h link", "touch . d0 hollow",
		"chattr +d d0/f0 || true", "chattr -A hollow || true",
		"mkdir -p d0/x/y; : >d0/x/y/z; chmod 0 d0/x; mkfifo hollow/pipe; ln -s /tmp d1/away",
		"cd hollow; seq -f %0200g 40 | xargs touch; rm 0*; cd ..",
	} {
		r.output(shell(mess+"; : >out", "out"), inputs...)
		r.keepCopies(inputs...)
		if got := r.output(look, inputs...); got != want {
			t.Fatalf("after %q a step saw\n%swant\n%s", mess, r.bytes(got.Ref), r.bytes(want.Ref))
		}
	}
}

func TestCopiesAreReshapedExactly(t *testing.T) {
	r := newRig(t, 1<<30)
	r.keepCopies(r.mounts(headers())...)
	var group sync.WaitGroup
	for seed := range uint64(3) { // they take each other's copies
		random, tree := rand.New(rand.NewPCG(seed, 0)), headers()
		var tasks []*step.Task
		var wanted []content.Node
		for round := range 40 {
			edit(random, tree)
			moved := maps.Clone(tree)
			moved[fmt.Sprintf("m%d/n%d/f%d", round%3, round%2, round%5)] = fmt.Sprint(1 << random.IntN(60))
			tasks, wanted = append(tasks, r.taskOf(copyInputs, r.mounts(moved))), append(wanted, r.expected(moved))
		}
		group.Go(func() {
			for i, task := range tasks {
				attempt, err := r.Run(t.Context(), task, Hooks{Starting: r.starting})
				if attempt.Release(); err != nil || attempt.Outputs[0].Node != wanted[i] {
					t.Errorf("seed %d, round %d: the step saw another tree than its inputs: %v", seed, i, err)
				}
			}
		})
	}
	group.Wait()
}

func TestAKeptCopyNeverEntersTheCache(t *testing.T) {
	r := newRig(t, 1<<30)
	inputs := r.mounts(files{"d/in": "good"})
	r.keepCopies(inputs...)
	made := r.output(shell(":", "d"), inputs...)
	r.output(shell("echo bad >d/in; : >out", "out"), inputs...)
	inputs = []content.Mount{{Path: "d", Node: made}, r.layered()}
	if got := r.bytes(r.output(shell("cp d/in out", "out"), inputs...).Ref); string(got) != "good" {
		t.Errorf("got %q", got)
	}
}

func TestNoOutcomeComesFromADamagedKeptCopy(t *testing.T) {
	harms := map[string]func(string) error{"flip and hide": flipAndHide, "remove": os.Remove}
	idleHarms := maps.Clone(harms)
	idleHarms["add"] = func(path string) error { return os.WriteFile(path+"+", nil, 0o644) }
	idleHarms["empty"] = func(path string) error { return os.RemoveAll(filepath.Dir(filepath.Dir(path))) }
	for idle, harms := range map[bool]map[string]func(string) error{false: harms, true: idleHarms} {
		for name, harm := range harms {
			t.Run(fmt.Sprintf("%s idle=%v", name, idle), func(t *testing.T) {
				r := newRig(t, 1<<30)
				inputs := r.mounts(headers())
				dir := r.keepCopies(inputs...)
				r.starting = sync.OnceFunc(func() {
					r.find("*") // as whoever does the harm must
					if err := harm(dir + "/d1/f7"); err != nil {
						t.Error(err)
					}
				})
				if idle {
					r.starting()
				}
				if r.output(copyInputs, inputs...) != r.expected(headers()) {
					t.Error("the step saw the damage")
				}
			})
		}
	}
}

func TestNoOutcomeComesFromRotInAKeptCopy(t *testing.T) {
	r, tree := newRig(t, 1<<30), headers()
	path := r.keepCopies(r.mounts(tree)...) + "/d1/f7"
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(mapped) }()
	// Only the first write through a mapping moves the file's times, and the builder then overwrites this file.
	mapped[0], tree["d1/f7"] = '?', "ok"
	var before, after unix.Stat_t
	r.starting = func() {
		err = unix.Stat(path, &before)
		mapped[0] = '!'
		err = errors.Join(err, unix.Stat(path, &after))
	}
	_, got := r.try(copyInputs, r.mounts(tree)...)
	if err != nil || before.Ctim != after.Ctim {
		t.Skip("the page was written back meanwhile", err)
	}
	if _, isRot := errors.AsType[*guard.RotError](got); !isRot {
		t.Errorf("got %v", got)
	}
}

func TestKeptCopiesStayWithinTheirBudget(t *testing.T) {
	const cacheBytes, entries, steps = 16 << 20, 12, 60
	r := newRig(t, cacheBytes)
	inputs := r.mounts(numbered("d", entries, entries))
	r.keepCopies(inputs...)
	var attempts []*Attempt // each holds a set of its own
	for range steps {
		attempt, err := r.Run(t.Context(), r.taskOf(shell(": >out", "out"), inputs), Hooks{})
		if attempts = append(attempts, attempt); err != nil {
			t.Error(err)
		}
	}
	for _, attempt := range attempts {
		attempt.Release()
	}
	if kept := len(r.find("b*/u/*")); kept*entries*4096 > cacheBytes/copiesShare || kept < steps/2 {
		t.Errorf("%d of %d sets of copies are kept", kept, steps)
	}
}

func TestUnlikeInputsOfOneSizeAreCopiedAndFetchedOnce(t *testing.T) {
	r := newRig(t, 1<<30)
	dir := r.keepCopies(r.mounts(numbered("first", 60, 20))...)
	for round := range 3 {
		tree := numbered(fmt.Sprint("round", round, "-"), 60, 20)
		inputs := r.mounts(tree)
		attempt, err := r.try(shell(": >out", "out"), inputs...)
		if err != nil || attempt.stage.Upper != dir {
			t.Fatalf("round %d did not get the last step's copies: %v", round, err)
		}
		for _, input := range inputs {
			r.store.Delete(input.Node.Digest)
		}
		large := r.mount("large", numbered("large", 2000, 100)) // needs an overlay, and so files that were only in memory
		if got := r.output(shell("mkdir out; cp -R round* out", "out"), append(inputs, large)...); got != r.expected(tree) {
			t.Errorf("round %d saw another tree than its inputs", round)
		}
	}
}

func TestCopiedFilesThatOutgrowMemoryAreFetchedTwiceAtMost(t *testing.T) {
	r, padding := newRig(t, 1<<30), strings.Repeat("x", 30<<10)
	var steps [][]content.Mount
	for i := range 48 {
		tree := numbered(fmt.Sprint("step", i, "-"), 50, 50)
		for path := range tree {
			tree[path] += padding
		}
		steps = append(steps, r.mounts(tree))
	}
	for pass := range 3 {
		for _, inputs := range steps {
			r.output(shell(": >out", "out"), inputs...)
			for i := 0; pass == 1 && i < len(inputs); i++ {
				r.store.Delete(inputs[i].Node.Digest)
			}
		}
	}
}

func TestCopiesInADirectoryOfSeveralBlocksAreKept(t *testing.T) {
	r, links := newRig(t, 1<<30), files{}
	r.keepCopies(r.mounts(headers())...)
	for i := range 400 { // two blocks of ext4, each with room for the output
		links[fmt.Sprint(i)] = "->target"
	}
	inputs, last := r.mounts(links), ""
	for range 12 {
		attempt, err := r.try(shell(": >out", "out"), inputs...)
		if err != nil {
			t.Fatal(err)
		}
		if attempt.stage.Upper == last {
			return
		}
		last = attempt.stage.Upper
	}
	t.Error("each step got new copies")
}
