package oracle_test

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
)

// tree is files by path. One file alone is at ".".
type tree map[string][]byte

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readTree(t *testing.T, root string) tree {
	files := tree{}
	must(t, filepath.WalkDir(root, func(file string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			name, _ := filepath.Rel(root, file)
			files[name], err = os.ReadFile(file)
		}
		return err
	}))
	return files
}

// interpreter builds recipes naively, by really running the toolchain, each distinct step once.
type interpreter struct {
	*testing.T
	trace   map[string]string // identity -> the directory that the step left
	ran     []string
	outputs map[string]map[string]string
}

type recipe struct {
	Steps map[string]struct {
		Inputs, Outputs, Recipes map[string]string
		Run                      []string
	}
	Outputs  map[string]string
	dir      string
	done     map[string]string
	resolved map[string]tree
}

func (in *interpreter) load(file string) *recipe {
	data, err := os.ReadFile(file)
	must(in.T, err)
	r := &recipe{dir: filepath.Dir(file), done: map[string]string{}, resolved: map[string]tree{}}
	must(in.T, json.Unmarshal(data, r))
	return r
}

func (in *interpreter) resolve(r *recipe, reference string) tree {
	if _, known := r.resolved[reference]; !known {
		r.resolved[reference] = in.follow(r, reference)
	}
	return r.resolved[reference]
}

func (in *interpreter) follow(r *recipe, reference string) tree {
	if strings.HasPrefix(reference, "./") {
		return readTree(in.T, filepath.Join(r.dir, reference))
	}
	chain := strings.Split(reference, "^")
	step := r.Steps[chain[0]]
	switch {
	case step.Run == nil:
		return in.merge(r, step.Inputs)
	case len(chain) == 2:
		return readTree(in.T, filepath.Join(in.run(r, chain[0]), step.Outputs[chain[1]]))
	}
	inner := in.load(filepath.Join(in.run(r, chain[0]), step.Recipes[chain[1]]))
	return in.resolve(inner, strings.Join(append([]string{inner.Outputs[chain[2]]}, chain[3:]...), "^"))
}

func (in *interpreter) merge(r *recipe, inputs map[string]string) tree {
	merged := tree{}
	for at, reference := range inputs {
		for name, data := range in.resolve(r, reference) {
			merged[path.Join(at, name)] = data
		}
	}
	return merged
}

func (in *interpreter) run(r *recipe, name string) string {
	if dir, done := r.done[name]; done {
		return dir
	}
	step := r.Steps[name]
	inputs := in.merge(r, step.Inputs)
	described := []byte(strings.Join(step.Run, " "))
	for _, file := range slices.Sorted(maps.Keys(inputs)) {
		described = append(append(described, "\x00"+file+"\x00"...), inputs[file]...)
	}
	identity := oracle.Digest(described)
	dir, cached := in.trace[identity]
	if !cached {
		dir = in.TempDir()
		for file, data := range inputs {
			must(in.T, os.MkdirAll(filepath.Join(dir, path.Dir(file)), 0o755))
			must(in.T, os.WriteFile(filepath.Join(dir, file), data, 0o644))
		}
		for _, file := range step.Outputs {
			must(in.T, os.MkdirAll(filepath.Join(dir, path.Dir(file)), 0o755))
		}
		must(in.T, toolchain.Run(dir, step.Run[2:]))
		in.trace[identity], in.ran = dir, append(in.ran, name)
	}
	r.done[name], in.outputs[name] = dir, map[string]string{}
	for output, file := range step.Outputs {
		in.outputs[name][output] = oracle.Digest(readTree(in.T, filepath.Join(dir, file))["."])
	}
	return dir
}

func TestOracleAgreesWithTheToolchain(t *testing.T) {
	repo := fakerepo.New(fakerepo.Options{Settings: plan.Settings{Seed: 7, OutputScale: 0.001}, Steps: 70})
	base, err := repo.Checkout(t.TempDir(), os.DevNull)
	must(t, err)
	edit := func(kind fakerepo.Kind, commentOnly bool) fakerepo.Commit {
		return fakerepo.Commit(nil).With(fakerepo.Edit{File: repo.First(kind), Revision: 99, CommentOnly: commentOnly})
	}
	commits := append([]fakerepo.Commit{nil, nil, edit(fakerepo.Source, true), edit(fakerepo.Source, false),
		edit(fakerepo.SchemaFile, true), edit(fakerepo.SchemaFile, false), edit(fakerepo.ModuleHeader, false)},
		repo.History(2, 1)...)
	wantRuns := map[int]int{1: 0, 2: 2, 3: 5, 4: 3}
	checkout, err := base.Clone(t.TempDir(), commits)
	must(t, err)
	o, trace := oracle.New(repo, 0), map[string]string{}
	for i, commit := range commits {
		must(t, checkout.Switch(commit))
		in := &interpreter{T: t, trace: trace, outputs: map[string]map[string]string{}}
		top := in.load(checkout.Recipe())
		outputs := map[string]string{}
		for name, reference := range top.Outputs {
			outputs[name] = oracle.Digest(in.resolve(top, reference)["."])
		}
		forecast := o.Build(commit, 0, 0)
		if !maps.Equal(forecast.Outputs, outputs) || !reflect.DeepEqual(o.StepOutputs(), in.outputs) {
			t.Errorf("commit %d: the oracle's digests are not the toolchain's", i)
		}
		slices.Sort(in.ran)
		slices.Sort(forecast.New)
		if !slices.Equal(forecast.New, in.ran) || forecast.Steps != len(in.outputs) {
			t.Errorf("commit %d: forecast %v of %d, but ran %v of %d", i, forecast.New, forecast.Steps, in.ran, len(in.outputs))
		}
		if want, fixed := wantRuns[i]; fixed && len(in.ran) != want {
			t.Errorf("commit %d ran %v, want %d steps", i, in.ran, want)
		}
	}
	if first := repo.First(fakerepo.Source); !bytes.Equal(readTree(t, base.Path(repo.Files[first].Path))["."], repo.Content(first, fakerepo.Version{})) {
		t.Error("switching a clone changed the checkout that it came from")
	}
}

func TestCriticalPathCountsWhatIsLeftOfSharedSteps(t *testing.T) {
	repo := fakerepo.New(fakerepo.Options{Settings: plan.Settings{Seed: 7, TimeScale: 1}, Steps: 70})
	durations := map[string]time.Duration{}
	for _, step := range repo.Root(repo.Modules).Steps {
		durations[step.Name] = step.Duration
	}
	const configure = time.Second
	o := oracle.New(repo, configure)
	o.Build(nil, 0, time.Hour)
	source := repo.First(fakerepo.Source)
	module := repo.Modules[0].Dir
	edited := fakerepo.Commit(nil).With(fakerepo.Edit{File: source, Revision: 1})
	whole := configure + durations[repo.Files[source].Path+".o"] + durations[module+"/lib.a"] + durations[module+"/program"] + durations["release"]
	for _, c := range []struct {
		name        string
		after, path time.Duration
		fresh, open int
	}{
		{"first", 0, whole, 5, 5},
		{"part way", whole / 3, whole - whole/3, 0, 5},
		{"afterwards", 2 * time.Hour, 0, 0, 0},
	} {
		got := o.Build(edited, 2*time.Hour+c.after, 3*time.Hour+c.after)
		if got.CriticalPath != c.path || len(got.New) != c.fresh || got.Open != c.open {
			t.Errorf("%s: path %v, %d new, %d open; want %v, %d, %d", c.name, got.CriticalPath, len(got.New), got.Open, c.path, c.fresh, c.open)
		}
	}
}

func TestPathWithRerunsExcusesOnlyTheReruns(t *testing.T) {
	repo := fakerepo.New(fakerepo.Options{Settings: plan.Settings{Seed: 7, TimeScale: 1, TestSeconds: 1}, Steps: 70})
	const s = time.Second
	o := oracle.New(repo, s)
	forecast, program := o.Build(nil, 0, time.Hour), repo.Modules[0].Dir+"/program"
	for name, c := range map[string]struct { // the test takes 100 s, and can begin when configure ends after 1 s
		linked time.Duration
		test   oracle.Run
		losses []time.Duration
		path   time.Duration
	}{
		"cached":               {-900 * s, oracle.Run{Started: -500 * s}, nil, s},
		"begun for another":    {-900 * s, oracle.Run{Started: -60 * s}, nil, 40 * s},
		"queued":               {-900 * s, oracle.Run{Started: 50 * s}, nil, 101 * s},
		"flaky":                {-900 * s, oracle.Run{Started: 105 * s, FailedBefore: 1}, nil, 201 * s},
		"flaky for another":    {-900 * s, oracle.Run{Started: 20 * s, FailedBefore: 1}, nil, 120 * s},
		"lost":                 {-900 * s, oracle.Run{Started: 34 * s}, []time.Duration{30 * s}, 130 * s},
		"outlived a loss":      {-900 * s, oracle.Run{Started: 5 * s}, []time.Duration{30 * s}, 101 * s},
		"ready after the loss": {32 * s, oracle.Run{Started: 34 * s}, []time.Duration{30 * s}, 101 * s},
	} {
		runs := map[string]oracle.Run{
			"configure": {Recorded: s}, program: {Started: -999 * s, Recorded: c.linked}, program + ".test0": c.test,
		}
		if got := o.PathWithReruns(forecast, runs, c.losses); got != c.path {
			t.Errorf("%s: the path is %v, not %v", name, got, c.path)
		}
	}
}

// BenchmarkDay reports the shape of the full-size history, as well as the oracle's time for it.
func BenchmarkDay(b *testing.B) {
	repo := fakerepo.New(fakerepo.Options{Settings: plan.Settings{Seed: 1, TimeScale: 1, OutputScale: 1}, Steps: 40000, SourceScale: 1})
	commits := repo.History(1000, 100)
	for b.Loop() {
		o := oracle.New(repo, 0)
		steps, fresh := o.Build(nil, 0, 0).Steps, 0
		for _, commit := range commits {
			fresh += len(o.Build(commit, 0, 0).New)
		}
		b.ReportMetric(float64(steps), "steps")
		b.ReportMetric(100*float64(fresh)/float64(steps*len(commits)), "%new")
	}
}

func TestALaterBuildThatConfiguresSoonerShortensAnEarlierOnesPath(t *testing.T) {
	repo := fakerepo.New(fakerepo.Options{Steps: 70, Settings: plan.Settings{Seed: 1, TimeScale: 1, ConfigureScale: 1}})
	var builds []oracle.Sighting
	var alone []oracle.Forecast
	for revision := range uint32(2) { // only configure reads that file
		commit := fakerepo.Commit(nil).With(fakerepo.Edit{File: repo.First(fakerepo.RevisionFile), Revision: revision})
		builds = append(builds, oracle.Sighting{Commit: commit})
		alone = append(alone, oracle.New(repo, 0).Build(commit, 0, 0))
	}
	if alone[0].Configure < alone[1].Configure {
		slices.Reverse(builds)
		slices.Reverse(alone)
	}
	builds[1].Start = (alone[0].Configure - alone[1].Configure) / 2
	got, end := oracle.New(repo, 0).Round(builds), builds[1].Start+alone[1].CriticalPath
	if got[0].CriticalPath != end || end >= alone[0].CriticalPath || got[1].CriticalPath != alone[1].CriticalPath {
		t.Errorf("the paths are %v and %v, but both builds end at %v", got[0].CriticalPath, got[1].CriticalPath, end)
	}
	if len(got[0].New) != got[0].Steps || len(got[1].New) != 1 {
		t.Errorf("%d and %d steps count as new", len(got[0].New), len(got[1].New))
	}
}
