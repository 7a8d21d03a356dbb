package execute

import (
	"errors"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/testkit"
)

func inWorkspace(script string) step.Command {
	judged := []step.Variable{{Name: step.JudgedVariable, Value: "1"}} // as the steps of quarry ninja are
	return step.Command{Run: []string{"sh", "-ec", script}, Env: judged, Workspace: &step.Workspace{
		Mounts: []step.Place{
			{Name: "b", Path: "/home/ada/out"},
			{Name: "s", Path: "/home/ada/code"},
		},
		Dir:      "/home/ada/out",
		Portable: true,
	}}
}

func (r *rig) observed(command step.Command, tree files) (*Attempt, *observe.Record) {
	r.Helper()
	attempt, err := r.try(command, r.mount(content.LayerPath, tree))
	if err != nil {
		r.Fatalf("%s: %v", command.Run, err)
	}
	r.requireWhole(attempt.Outputs[0].Node)
	record, err := observe.Decode(r.bytes(attempt.Observed.Record))
	if err != nil {
		r.Fatal(err)
	}
	return attempt, record
}

func TestWorkspaceOutputIsWhatChanged(t *testing.T) {
	r := newRig(t, 1<<30)
	tree := files{"s/a.c": "a", "b/f": "f", "b/d/x": "x", "b/d/y": "y", "b/d/e/z": "z"}
	for _, test := range []struct {
		script  string
		out     files
		removed string
	}{
		{"cat f d/x; touch f d/x; printf y >d/y", nil, ""},
		{"cp ../code/a.c d/new; mkdir empty; ln -s f l; chmod +x f", files{"b/d/new": "a", "b/empty": "/", "b/l": "->f", "b/f": "*f"}, ""},
		{"rm -r f d/e; mkfifo pipe", nil, "b/d/e b/f"},
		{"rm -r d; mkdir -p d/e; printf x >d/x; printf n >d/n", files{"b/d/n": "n"}, "b/d/e/z b/d/y"},
		{"rm -r d f; printf d >d; mkdir f", files{"b/d": "d", "b/f": "/"}, ""},
		{"mv d/e e; chmod 0 e/z e", files{"b/e/z": "z"}, "b/d/e"},
	} {
		attempt, record := r.observed(inWorkspace(test.script), tree)
		if got := strings.Join(
			record.Removed,
			" ",
		); attempt.Outputs[0].Node != r.expected(test.out) ||
			got != test.removed {
			t.Errorf("%q did not give %v without %q; it removed %q", test.script, test.out, test.removed, got)
		}
	}
	plain := step.Command{Run: []string{"cp", "../../a", "copy"}, Workspace: &step.Workspace{Dir: "/build/new/dir"}}
	attempt, record := r.observed(plain, files{"a": "a"})
	if attempt.Outputs[0].Node != r.expected(files{"new/dir/copy": "a"}) || record.Looks[0].Path != "a" {
		t.Errorf("without mounts, in a directory that had to be made: %+v", record)
	}
}

func TestWorkspaceHoldsItsPath(t *testing.T) {
	r := newRig(t, 1<<30)
	tree := files{"s/a.c": "a", "s/list": "/home/ada/code/a.c", "s/unread": "/home/ada/code", "b": "/"}
	for script, want := range map[string]bool{
		"cp /home/ada/code/a.c .; cat ../code/a.c; pwd": false,
		"pwd >o":                               true,
		"echo ../code >o":                      true,
		"(head -c 65530 /dev/zero; pwd) >o":    true,
		"ln -s /home/ada/code/a.c l":           true,
		"mkdir -p mirror$PWD":                  true,
		"cp $(cat /home/ada/code/list) .":      true,
		"cp /home/ada/out/../code/a.c .":       true,
		"ls ..":                                true,
		"test ! -e " + observe.HoldsPathMarker: true,
	} {
		command := inWorkspace(script)
		attempt, record := r.observed(command, tree)
		exact, family := step.Families(r.taskOf(command, nil).Command, r.image())
		if want {
			family = exact
		}
		if record.HoldsPath != want || attempt.Observed.Family != family {
			t.Errorf("%q gave %+v in the family %s", script, record, attempt.Observed.Family)
		}
	}
}

func TestWorkspaceRecordsRepeatAndLogsMove(t *testing.T) {
	r := newRig(t, 1<<30)
	command := inWorkspace(`t=$(mktemp -p .); cat /home/ada/code/a.c >$t; mv $t o; rm $(mktemp); pwd`)
	first, record := r.observed(command, files{"s/a.c": "a", "b": "/"})
	second, other := r.observed(command, files{"s/a.c": "a", "s/b.c": "b", "b": "/"})
	if first.Observed != second.Observed {
		t.Errorf("the records differ:\n%+v\n%+v", record, other)
	}
	command.Workspace.Mounts[0].Path = "/elsewhere"
	if log := command.Workspace.Spellings().Localise(string(r.bytes(first.Log))); log != "/elsewhere\n" {
		t.Errorf("the log is %q", log)
	}
}

func TestWorkspaceRecordOfACompilerRepeats(t *testing.T) {
	testkit.Need(t, "/usr/bin/cc")
	r := newRig(t, 1<<30)
	command := inWorkspace("cc -I. -I/home/ada/code/inc -c ../code/a.c; ar qc lib.a a.o; ranlib lib.a; cc -o app lib.a")
	tree := files{"s/a.c": "#include <a.h>\nint main(void) { return A; }", "s/inc/a.h": "#define A 0", "b": "/"}
	first, record := r.observed(command, tree)
	if record.HoldsPath || !slices.Contains(record.Looks, observe.Look{Path: "b/a.h", Sight: observe.Node}) {
		t.Errorf("the record is %+v", record)
	}
	if second, other := r.observed(command, tree); first.Observed != second.Observed {
		t.Errorf("the records differ:\n%+v\n%+v", record, other)
	}
}

func TestWorkspaceFailures(t *testing.T) {
	r := newRig(t, 1<<30)
	failure := func(command step.Command, tree files, name step.FailureName) *step.Failure {
		t.Helper()
		_, err := r.try(command, r.mounts(tree)...)
		failure, failed := errors.AsType[*step.Failure](err)
		if !failed || failure.Name != name {
			t.Fatalf("got %v, want %s", err, name)
		}
		return failure
	}
	record, err := observe.Decode(failure(inWorkspace("cat config.h"), files{"b/f": "f"}, step.StepFailed).Observed)
	if err != nil || !slices.Contains(record.Looks, observe.Look{Path: "b/config.h", Sight: observe.Node}) {
		t.Errorf("the failure's record is %+v, %v", record, err)
	}
	_ = failure(inWorkspace("true"), files{"s": "->/"}, step.InputConflict)
	forged := inWorkspace("true")
	forged.Workspace.Mounts[1].Path = "/proc"
	_ = failure(forged, nil, step.InvalidRecipe)
}

// withShell adds to a tree the root "r", which has a shell at /tools/sh.
func withShell(t *testing.T, tree files) files {
	tree["r/tools"] = "->opt/bin"
	return withProgram(t, tree, "/bin/sh", "r/opt/bin/sh")
}

// withProgram adds one of the machine's programs at a path, and its libraries below "r".
func withProgram(t *testing.T, tree files, program, path string) files {
	self, err := os.ReadFile(program)
	if err != nil {
		t.Fatal(err)
	}
	tree[path] = "*" + string(self)
	listing, err := exec.Command("ldd", program).Output()
	if err != nil {
		t.Fatal(err)
	}
	for _, library := range regexp.MustCompile(`/\S+`).FindAllString(string(listing), -1) {
		data, err := os.ReadFile(library)
		if err != nil {
			t.Fatal(err)
		}
		tree["r"+library] = "*" + string(data)
	}
	return tree
}

func TestWorkspaceWithItsOwnRootSeesNothingOfTheBuilder(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		tree := withShell(t, files{"r/home/ada/note": "note", "r/tmp/kept/f": "f", "s": "/", "b": "/"})
		command := inWorkspace(
			`test ! -e /usr/bin/env; test ! -e /home/ada/absent; test -f /tmp/kept/f; ! (: >/opt/new) 2>/dev/null; : >/dev/null; echo /opt/* >o`,
		)
		command.Run[0], command.Workspace.Root = "/tools/sh", "r"
		r := m.newRig(t, 1<<30)
		attempt, record := r.observed(command, tree)
		if attempt.Outputs[0].Node != r.expected(files{"b/o": "/opt/bin\n"}) || record.HoldsPath {
			t.Errorf("the output is wrong, or holds its path: %+v", record)
		}
		for path, sight := range map[string]observe.Sight{
			"r/tools": observe.Node, "r/opt/bin/sh": observe.Node, "r/home/ada/absent": observe.Node,
			"r/tmp/kept/f": observe.Sized,
		} {
			if !slices.Contains(record.Looks, observe.Look{Path: path, Sight: sight}) {
				t.Errorf("no look at %s among %v", path, record.Looks)
			}
		}
		command.Run[2] = "test -f /home/ada/note"
		if _, record := r.observed(command, tree); !record.HoldsPath {
			t.Error("a file beside a mount, which may name it, does not tie the result to its path")
		}
		encoded := r.taskOf(command, nil).Command
		one, _ := step.Families(encoded, content.Sum([]byte("one")))
		if other, _ := step.Families(encoded, content.Sum([]byte("other"))); one != other {
			t.Error("its family depends on the image")
		}
	})
}
