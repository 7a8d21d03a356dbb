package differential

// Before each of Quarry's builds, ninja builds a copy of the checkout. Every line of the user's that
// is still there after ninja must be there after Quarry, and no source may have been changed more often.

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

const turnsOfAUser = 8

// habits are edges, each with a declared input of its own name, whose commands would destroy something if they ran at the wrong time.
var habits = []struct{ name, inputs, command, binding string }{
	{name: "unpack", command: "rm -rf $s/ext && mkdir -p $s/ext/deep && cat $in $s/unlisted >$s/ext/deep/lib && touch $out"},
	{name: "unpack-inside", command: "rm -rf third && mkdir third && cat $in $s/unlisted >third/lib && touch $out"},
	{name: "unpack-once", command: "test -e marker || { rm -rf $s/once && mkdir $s/once && echo lib >$s/once/lib && touch marker; }; cat $in >$out"},
	{name: "clone", command: "rm -rf clone && git init -q --template= clone && cat $in >clone/lib && git -C clone add lib && touch $out"},
	{name: "template", command: "for f in $s/local.h inside.h; do test -e $$f || cat $in >$$f; done; cat $s/local.h inside.h >$out"},
	{name: "generate", command: "cat $in $s/unlisted >$s/generated.h && cat $in >side.h && touch $out"},
	{name: "patch", command: "echo patch >>$s/patched.count && touch $out"},
	{name: "pack", command: "for f in $s/data/*.txt; do test ! -e $$f || { cat $$f >>$$f.packed && rm $$f; }; done; touch $out"},
	{name: "head", command: "cat $in >>joint && touch $out"},
	{name: "tail", inputs: "head.out", command: "cat $in >>joint && touch $out"},
	{name: "list", inputs: "tail.out", command: "ls $s/data . >$out"},
	{name: "release", inputs: "force", command: "echo run | tee -a results >>$s/released.count"},
	{name: "menu", inputs: "force", command: "echo run >>menu.count", binding: "pool = console"},
}

func TestUsersWork(t *testing.T) {
	first, last := seedRange(t)
	testkit.Need(t, "/usr/bin/ninja", "/usr/bin/git")
	cluster := harness.Up(t, "--schedulers", "1", "--caches", "1", "--builders", "1")
	t.Run("seed", func(t *testing.T) {
		for seed := first; seed <= last; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := &worker{user: user{t, harness.TempDir(t), cluster.Config()}, random: rand.New(rand.NewPCG(seed, 1))}
				w.begin(filepath.Join(workDir(t, seed), "one"))
				for turn := range turnsOfAUser {
					w.work()
					w.build(turn)
				}
			})
		}
	})
}

// A worker is a user with one checkout.
type worker struct {
	user
	random *rand.Rand
	p      *project
	names  []string // of its edges
	lines  int      // that the user has written
	// afterNinja says that real ninja has built, and Quarry has not succeeded since.
	afterNinja bool
}

func (w *worker) path(name string) string { return filepath.Join(w.p.root, name) }

func (w *worker) begin(root string) {
	w.p = &project{root: root, build: oneOf(w.random, "build", "src/build", "src"), umask: "022"}
	w.p.line("s = %s\nbuild force: phony", map[string]string{"build": "../src", "src/build": "..", "src": "."}[w.p.build])
	for _, habit := range habits {
		if w.random.IntN(2) == 0 || habit.name == "head" || habit.name == "tail" {
			w.p.edge(habit.name+".out", "$s/in/"+habit.name+" | "+habit.inputs, habit.command, habit.binding)
			w.names = append(w.names, habit.name)
			w.save("src/in/"+habit.name, "first\n")
		}
	}
	w.save(w.p.build+"/build.ninja", w.p.manifest.String())
	for _, name := range []string{"unlisted", "patched.count", "data/first.txt"} {
		w.save("src/"+name, "")
	}
	w.git("init", "--quiet", "--template=")
}

func (w *worker) save(name, text string) {
	write(w.t, w.path(name), file{text: text, mode: 0o644}, oneOf(w.random, inPlace, replaced))
}

func (w *worker) git(arguments ...string) {
	git := exec.CommandContext(w.t.Context(), "git", arguments...)
	git.Dir, git.Env = w.path("src"), []string{"PATH=" + systemPath, "HOME=" + w.home}
	if output, err := git.CombinedOutput(); err != nil {
		w.t.Fatalf("git %q: %v\n%s", arguments, err, output)
	}
}

// work edits, adds and tracks files wherever there are any.
func (w *worker) work() {
	awaitTick(w.t, w.p.root)
	defer awaitTick(w.t, w.p.root)
	for range w.random.IntN(4) {
		files := slices.DeleteFunc(slices.Sorted(maps.Keys(w.read(w.p.root))), func(name string) bool {
			return strings.Contains(name, "/.") || strings.HasPrefix(name, "src/in/") || slices.Contains([]string{".out", ".ninja", ".count"}, filepath.Ext(name))
		})
		name := oneOf(w.random, files...)
		w.lines++
		line := fmt.Sprintf("work of the user %d.\n", w.lines)
		switch kind := w.random.IntN(7); {
		case kind < 2 && name != "src/unlisted":
			w.t.Log("the user edits", name)
			w.save(name, w.read(w.p.root)[name]+line)
		case kind < 4:
			name = filepath.Join(filepath.Dir(name), fmt.Sprint("new", w.lines, ".txt"))
			w.t.Log("the user adds", name)
			w.save(name, line)
		case kind < 5 && strings.HasPrefix(name, "src/") && !strings.Contains(name, "/clone/"):
			w.t.Log("the user has git track", name)
			w.git("add", "--force", w.path(name))
		default:
			name = "src/" + oneOf(w.random, "unlisted", "in/"+oneOf(w.random, w.names...), "in/"+oneOf(w.random, w.names...))
			w.t.Log("the user changes the input", name)
			w.save(name, fmt.Sprintln("version", w.lines))
		}
	}
}

// read returns the text of each file below root.
func (w *worker) read(root string) map[string]string {
	files := map[string]string{}
	harness.Check(w.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		text, err := os.ReadFile(path)
		files[path[len(root)+1:]] = string(text)
		return err
	}))
	return files
}

func (w *worker) build(turn int) {
	w.p.env = []string{fmt.Sprint("TERMINAL=", w.random.IntN(2))}
	if w.random.IntN(4) == 0 {
		w.t.Logf("turn %d: ninja builds", turn)
		w.ninja(w.p)
		w.afterNinja = true
		return
	}
	if w.random.IntN(3) == 0 {
		end := oneOf(w.random, interruption{syscall.SIGKILL, 1 + w.random.IntN(60)},
			interruption{syscall.SIGINT, 1 + w.random.IntN(12)})
		w.t.Logf("turn %d: Quarry will get signal %d at point %d", turn, end.signal, end.count)
		w.buildOnce(turn, end)
	}
	got := w.buildOnce(turn, interruption{})
	for range 2 * len(w.names) { // What each failure advises must get the build through.
		if got.code == 0 {
			return
		} else if !got.isRefusal(w.p) {
			w.t.Fatal("the build fails, and names no edge")
		}
		if match := removal.FindStringSubmatch(got.report.Failure.Message); match != nil {
			harness.Check(w.t, os.RemoveAll(match[1]))
		}
		got = w.quarry(w.p, "--redo")
		w.t.Logf("after its advice, Quarry exits with %d\n%s", got.code, got.output)
	}
	w.t.Fatal("the build's advice does not help")
}

func (w *worker) buildOnce(turn int, end interruption) outcome {
	before, want := readTree(w.t, w.p), map[string]string{}
	ninjas := w.rehearse(w.p, func() { want = w.read(w.p.root) })
	got := w.interrupted(w.p, end)
	w.t.Logf("turn %d: Quarry exits with %d\n%s", turn, got.code, got.output)
	checkAgainstNinja(w.t, w.p, before, got, ninjas)
	w.compare(w.read(w.p.root), want, got.code == 0)
	w.afterNinja = w.afterNinja && got.code != 0
	return got
}

var usersLine = regexp.MustCompile(`work of the user \d+\.`)

func (w *worker) compare(got, want map[string]string, succeeded bool) {
	for name, text := range want {
		if filepath.Ext(name) == ".out" || strings.Contains(name, "/.") {
			continue
		}
		if filepath.Ext(name) == ".count" && (len(got[name]) > len(text) || succeeded && got[name] != text) {
			w.t.Errorf("%s is %q, but after ninja %q", name, got[name], text)
		}
		for _, line := range usersLine.FindAllString(text, -1) {
			// A build that stops early may not have packed a file.
			kept := got[name] + got[strings.TrimSuffix(name, ".packed")]
			// Ninja's log dates a command's end only roughly. An edit made just then may be replaced, and no other.
			if strings.HasPrefix(name, w.p.build+"/") && w.p.build != "src" && w.afterNinja {
				kept += keptFrom(got, w.path(name))
			}
			if !strings.Contains(kept, line) {
				w.t.Errorf("%s has lost %q, which ninja keeps", name, line)
			}
		}
	}
	if w.t.Failed() {
		w.t.FailNow()
	}
}

// keptFrom returns the texts of those files that Quarry has kept from a path.
func keptFrom(files map[string]string, origin string) (texts string) {
	for name, list := range files {
		if !strings.Contains(name, keptDir) || filepath.Base(name) != "origins" {
			continue
		}
		for line := range strings.Lines(list) {
			if fields := strings.SplitN(line, " ", 3); fields[2] == origin+"\n" {
				texts += files[filepath.Join(filepath.Dir(name), fields[0])]
			}
		}
	}
	return texts
}
