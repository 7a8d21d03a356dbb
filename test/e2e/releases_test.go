package e2e_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/test/harness"
)

// TestResumeWhatAReleaseStored reads the archives that testdata/releases/README.md describes.
func TestResumeWhatAReleaseStored(t *testing.T) {
	t.Parallel()
	archives, _ := filepath.Glob(harness.SourcePath(t, "test/e2e/testdata/releases") + "/*.tar.gz")
	if len(archives) == 0 {
		t.Fatal("there is no archive")
	}
	for _, archive := range archives {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			takeTurn(t)
			w := harness.NewWorkspace(t)
			w.Shell(fmt.Sprintf("tar -xzf '%s' --no-same-owner", archive))
			certify(t, w)
			adoptKey(t, w)
			farm := harness.UpIn(t, w.Path("cluster"))
			w = w.With(farm.Config())
			expectStored(t, w)
			expectUnfinishedToEnd(t, w)

			// Entries of this version join the old ones, and both reach nodes that have lost their disks.
			fresh := w.Build(w.WriteRecipe("fresh.json", only(shell(random+" # fresh", nil))))
			freshSteps := w.Steps(fresh.ID)
			for _, node := range []*harness.Node{farm.Leader(t), farm.Role("cache")[0]} {
				node.Kill(t)
				node.Wipe(t)
			}
			farm.Process().Terminate().Expect(t, 0)
			farm.Resume(t)
			farm.AwaitSynced(t)
			expectStored(t, w)
			alike(t, "the new build's steps", w.Steps(fresh.ID), freshSteps)
		})
	}
}

// certify puts new certificates in the stored configuration files, and checks that those then load.
func certify(t *testing.T, w *harness.Workspace) {
	authority, err := trust.NewAuthority()
	harness.Check(t, err)
	setField(t, w, "cluster/authority.json", "authority", authority)
	issue := func(file string, identity trust.Identity) string {
		credential, err := authority.Issue(identity)
		harness.Check(t, err)
		setField(t, w, file, "credential", credential)
		return w.Path(file)
	}
	_, err = cluster.LoadClientConfig(issue("cluster/client.json", trust.Identity{Name: "ada", Role: trust.RoleAdmin}))
	harness.Check(t, err)
	for file := range strings.FieldsSeq(w.Shell("ls cluster/config/*.json")) {
		_, err = cluster.LoadNodeConfig(issue(file, readJSON[trust.Identity](t, w, file)))
		harness.Check(t, err)
	}
}

// adoptKey has each cache node that knows its cluster take the new key while its file still names the stored addresses.
// `quarry up` replaces those that are in use here, and a node that meets another key and other addresses at once refuses.
func adoptKey(t *testing.T, w *harness.Workspace) {
	for owner := range strings.FieldsSeq(w.Shell("find cluster/data -path '*/witness/owner.json'")) {
		stored, name := w.Read(owner), filepath.Base(filepath.Dir(filepath.Dir(owner)))
		file := "cluster/config/" + name + ".json"
		config := w.Read(file)
		setField(t, w, file, "listen", unusedAddress(t))
		setField(t, w, file, "monitor", unusedAddress(t))
		node := w.Start("node", file)
		harness.Await(t, name+" to take the key", func() bool { return node.Exited() || w.Read(owner) != stored })
		node.Terminate().Expect(t, 0)
		w.Write(file, config)
	}
}

func setField[T any](t *testing.T, w *harness.Workspace, file, name string, value T) {
	fields := readJSON[map[string]json.RawMessage](t, w, file)
	var err error
	fields[name], err = json.Marshal(value)
	harness.Check(t, err)
	harness.Check(t, cluster.WriteFile(w.Path(file), fields))
}

func readJSON[T any](t *testing.T, w *harness.Workspace, file string) (value T) {
	harness.Check(t, json.Unmarshal([]byte(w.Read(file)), &value))
	return value
}

// expectStored checks that the cluster says all that the release said.
func expectStored(t *testing.T, w *harness.Workspace) {
	for name := range strings.FieldsSeq(w.Shell("rm -rf again; basename -s .json builds/*.json")) {
		stored := readJSON[struct {
			Args   []string
			Result harness.Build
			Steps  []harness.StepLine
		}](t, w, "builds/"+name+".json")
		id, code := stored.Result.ID, map[string]int{"succeeded": 0, "failed": 1}[stored.Result.State]
		alike(t, name, harness.Decode[harness.Build](t, w.JSON(code, "wait", id, "-o", "again/"+name)), stored.Result)
		alike(t, name+": its key's build", harness.Decode[harness.Build](t, w.JSON(code, "build", stored.Args...)), stored.Result)
		alike(t, name+": its steps", byName(w.Steps(id)), byName(stored.Steps))
	}
	const list = `find . -mindepth 1 \( -type f -perm -100 -printf 'x ' -o -true \) -printf '%p %y %l\n' -type f -exec sha256sum {} + | sort`
	equal(t, "the outputs", w.Shell("cd again; "+list), w.Shell("cd outputs; "+list))

	trace := expectLines[harness.Entry](t, w, "trace.jsonl", w.JSON(0, "trace", "--all"))
	for _, entry := range trace {
		for _, output := range entry.Outputs {
			w.Cat(output)
		}
	}
	expectLines[harness.Conflict](t, w, "conflicts.jsonl", w.JSON(0, "conflicts"))
}

// expectUnfinishedToEnd checks that a build which the release had only accepted now succeeds. Early archives have none.
func expectUnfinishedToEnd(t *testing.T, w *harness.Workspace) {
	if _, err := os.Stat(w.Path("unfinished.json")); errors.Is(err, fs.ErrNotExist) {
		return
	}
	w.JSON(0, "wait", readJSON[harness.Build](t, w, "unfinished.json").ID, "-o", "finished")
	equal(t, "the unfinished build's output", w.Read("finished/out"), strings.Repeat("only the cache has this\n", 2))
}

// expectLines checks that a command printed each line of a file, and returns those.
func expectLines[T any](t *testing.T, w *harness.Workspace, file string, result harness.Result) []T {
	got, want := harness.DecodeLines[T](t, result), harness.DecodeLines[T](t, harness.Result{Stdout: w.Read(file)})
	equal(t, file+" has lines", len(want) > 0, true)
	for _, line := range want {
		if !slices.ContainsFunc(got, func(other T) bool { return reflect.DeepEqual(line, other) }) {
			t.Errorf("%s has %+v, which is not in %+v", file, line, got)
		}
	}
	return want
}

func byName(lines []harness.StepLine) map[string]harness.StepLine {
	named := map[string]harness.StepLine{}
	for _, line := range lines {
		line.Started, line.Recorded = line.Started.UTC(), line.Recorded.UTC()
		named[line.Name] = line
	}
	return named
}

func alike[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %+v, want %+v", what, got, want)
	}
}
