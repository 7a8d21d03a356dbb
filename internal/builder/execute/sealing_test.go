package execute

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// leaving is a workspace step that starts in the input "p", and has a report at each path.
func leaving(script string, reports ...string) step.Command {
	command := step.Command{Run: []string{"sh", "-ec", "cd p; " + script}, Workspace: &step.Workspace{Dir: "/build"}}
	for i, path := range reports {
		command.Reports = append(command.Reports, step.Report{Name: string(rune('a' + i)), Path: path})
	}
	return command
}

// offering has a step also write p/r.json, a recipe whose output is a reference.
func offering(command step.Command, reference string) step.Command {
	command.Run = []string{"sh", "-ec", command.Run[2] + `; echo '{"outputs": {"o": "` + reference + `"}}' >r.json`}
	command.Outputs = []step.Output{{Name: "r", Path: "p/r.json", Recipe: true}}
	return command
}

// sealedBy runs a workspace generator and its sealer.
func (r *rig) sealedBy(command step.Command, tree files) (out, sealed content.Node) {
	r.Helper()
	generator, _ := r.observed(command, tree)
	out = *content.Find(generator.Outputs, step.WorkspaceOutput)
	removed := cmp.Or(content.Find(generator.Outputs, step.RemovedOutput), new(r.node("")))
	return out, r.output(*command.Sealer(), r.mount(content.LayerPath, tree),
		content.Mount{Path: step.SealingChanges, Node: out}, content.Mount{Path: step.SealingRemoved, Node: *removed})
}

// servesAfter reports whether a step's result serves its tree after an edit.
func (r *rig) servesAfter(command step.Command, tree, edit files) bool {
	r.Helper()
	first, record := r.observed(command, tree)
	tree = maps.Clone(tree)
	maps.Copy(tree, edit)
	fingerprint, err := observe.Fingerprint(record, r.stored(r.mounts(tree)...).Ref,
		func(ref content.Ref) *content.Directory { return r.directories[ref] })
	if err != nil {
		r.Fatal(err)
	}
	return fingerprint == first.Observed.Fingerprint
}

func TestAWorkspaceGeneratorIsSealedAsAnOrdinaryOneIs(t *testing.T) {
	tree := files{
		"p/d/h": "old", "p/d/other": "other", "p/l": "->d/h", "p/r.json": `{"outputs": {"o": "./d/other"}}`,
		"p/used.json": `{"outputs": {"o": "./d/h"}}`,
	}
	const rewrite = "echo new >d/h"
	for name, c := range map[string]struct{ script, reference, report, discard string }{
		"a report":                {script: rewrite, reference: "./d/h", report: "p/d/h"},
		"a discarded file":        {script: rewrite, reference: "./d/h", discard: "/build/p/d/h"},
		"below a report":          {script: rewrite, reference: "./d/h", report: "p/d"},
		"above a report":          {script: rewrite, reference: "./d", report: "p/d/h"},
		"above a discarded file":  {script: rewrite, reference: "../", discard: "/build/p/d/h"},
		"through a link":          {script: rewrite, reference: "./l", report: "p/d/h"},
		"through another recipe":  {script: rewrite, reference: "./used.json^o", report: "p/d/h"},
		"a link that is a report": {script: "ln -sf d/other l", reference: "./l", report: "p/l"},
		"a removed report":        {script: "rm d/h", reference: "./d", report: "p/d/h"},
		"a report's parent":       {script: ":", reference: "./logs", report: "p/logs/absent"},
		"through that parent":     {script: ":", reference: "./logs/../d", report: "p/logs/absent"},
		"all is a report":         {script: rewrite, reference: "./d/h", report: "."},
		"the recipe is a report":  {script: ":", reference: "./d/h", report: "p/r.json"},
		"the recipe is discarded": {script: ":", reference: "./d/h", discard: "/build/p/r.json"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1<<30)
			command := offering(leaving(c.script, strings.Fields(c.report)...), c.reference)
			command.Workspace.Discard = strings.Fields(c.discard)
			out, sealed := r.sealedBy(command, tree)
			if command.Workspace = nil; sealed != r.output(command, r.mounts(tree)...) {
				t.Error("the sealed recipes differ")
			}
			want := files{"p/r.json": `{"outputs": {"o": "` + c.reference + "\"}}\n"}
			if strings.HasSuffix(c.report+c.discard, "r.json") || c.report == "." {
				want = nil
			}
			if out != r.expected(want) {
				t.Errorf("its output is not %v", want)
			}
		})
	}
}

func TestALinkBetweenMountsLeadsWhereTheStepSawIt(t *testing.T) {
	tree := files{"next/v": "new", "src/v": "old", "p": "/"}
	linking := func(target, reference string) step.Command {
		command := offering(step.Command{Run: []string{"sh", "-ec", "ln -s " + target + " l"}}, reference)
		command.Workspace = &step.Workspace{Dir: "/w/p", Mounts: []step.Place{
			{Name: "next", Path: "/w/src"}, {Name: "p", Path: "/w/p"}, {Name: "src", Path: "/x/previous"},
		}}
		return command
	}
	r := newRig(t, 1<<30)
	_, want := r.sealedBy(linking("unused", "../next/v"), tree)
	for _, target := range []string{"../src/v", "/w/p/../src/v", "//w/./src/v", "../../../x/previous/../../w/src/v"} {
		if _, got := r.sealedBy(linking(target, "./l"), tree); got != want {
			t.Errorf("a link to %s was sealed as another file", target)
		}
	}
	if _, got := r.sealedBy(linking("..", "./l/src/v"), tree); got != want {
		t.Error("a path through a link to the mounts' parent was sealed as another file")
	}
	for _, target := range []string{"../next/v", "..", "/w/absent/../src/v"} {
		_, err := r.try(linking(target, "./l"), r.mounts(tree)...)
		if failure, failed := errors.AsType[*step.Failure](err); !failed || failure.Name != step.InvalidRecipe {
			t.Errorf("a link to %s gave %v", target, err)
		}
	}
}

func TestARecipeThatNoInputsCouldMendFailsItsGenerator(t *testing.T) {
	r := newRig(t, 1<<30)
	const loop = `{"steps": {"a": {"run": ["true"], "inputs": {"i": "a^out"}}}, "outputs": {"o": "a^out"}}`
	for _, c := range []struct {
		script, reference string
		want              step.FailureName
	}{
		{":", `"`, step.InvalidRecipe},
		{":", "unknown^out", step.InvalidRecipe},
		{":", "../../outside", step.InvalidRecipe},
		{"rm f", "./f", step.InvalidRecipe},
		{":", "./r.json^o", step.Cycle},
		{"echo '" + loop + "' >s", "./s^o", step.Cycle},
		{`echo { >t; echo '{"outputs": {"a": "./absent", "o": "./t^o"}}' >s`, "./s^o", step.InvalidRecipe},
	} {
		_, err := r.try(offering(leaving(c.script), c.reference), r.mounts(files{"p/f": "f"})...)
		if failure, failed := errors.AsType[*step.Failure](err); !failed || failure.Name != c.want {
			t.Errorf("%+v gave %v", c, err)
		}
	}
	r.observed(offering(leaving(":"), "./absent"), files{"p/f": "f"})
	r.sealedBy(offering(leaving("mkfifo pipe"), "./"), files{"p/f": "f"})
}

func TestReportsChangeNoOutput(t *testing.T) {
	r := newRig(t, 1<<30)
	tree := files{"p/d/old": "old", "p/l": "->d", "p/f": "f"}
	for report, scripts := range map[string][]string{
		"p/d/log":       {"date >d/log", "ln -s ../a d/log", "mkdir d/log; date >d/log/x"},
		"p/d/old":       {"date >d/old", "rm d/old"},
		"p/d":           {"date >d/log", "rm d/old"},
		"p/new/dir/log": {"date >new/dir/log", "rm -r new/dir"},
		"p/l/new/log":   {"mkdir l/new; date >l/new/log"},
	} {
		outputs := func(script string, reports ...string) []content.Entry {
			attempt, _ := r.observed(offering(leaving("echo a >a; "+script, reports...), "./f"), tree)
			return attempt.Outputs
		}
		want := outputs(":")
		for _, script := range append(scripts, ":") {
			if !slices.Equal(outputs(script, report), want) {
				t.Errorf("the report %s changed the outputs of %q", report, script)
			}
		}
	}
}

func TestASealerGetsOnlyThePartOfAReportThatItNeeds(t *testing.T) {
	r := newRig(t, 1<<30)
	first, _ := r.observed(offering(leaving("echo 1 >log; : >f", "p"), "./f"), files{"p": "/"})
	second, _ := r.observed(offering(leaving("echo 2 >log; : >f", "p"), "./f"), files{"p": "/"})
	if !slices.Equal(first.Outputs, second.Outputs) {
		t.Error("a log that the recipe does not name is compared")
	}
}

func TestWhatTheBuilderLooksAtDecidesAHit(t *testing.T) {
	r := newRig(t, 1<<30)
	tree := files{"p/l": "->a", "p/a": "*a", "p/log": "old", "p/d/f": "f", "p/far": "->l"}
	generator := func(reference string) step.Command { return offering(leaving("date >log", "p/log"), reference) }
	for name, c := range map[string]struct {
		command step.Command
		edit    files
		isHit   bool
	}{
		"a report's link":           {leaving(":", "p/l"), files{"p/l": "->log"}, false},
		"its second link":           {leaving(":", "p/far"), files{"p/l": "->log"}, false},
		"an input that is a report": {leaving(":", "p/l"), files{"p/a": "*b"}, false},
		"an input in a report":      {leaving(":", "p/d"), files{"p/d/f": "g"}, false},
		"an absent report":          {leaving(":", "p/new"), files{"p/new": ""}, false},
		"an input beside a report":  {leaving(":", "p/l"), files{"p/d/f": "g"}, true},
		"a link turned to a report": {generator("./l"), files{"p/l": "->log"}, false},
		"a source that is named":    {generator("./l"), files{"p/a": "*longer"}, true},
		"a directory that is named": {generator("./d"), files{"p/d/g": "g"}, true},
	} {
		if hit := r.servesAfter(c.command, tree, c.edit); hit != c.isHit {
			t.Errorf("%s: a hit is %t", name, hit)
		}
	}
}

func TestAReportPastALimitCostsNoOther(t *testing.T) {
	r := newRig(t, 1<<30)
	const script = "printf 1 >first; printf 2 >d/last; truncate -s 900G d/huge; "
	for ending, want := range map[string]step.FailureName{"true": step.LimitExceeded, "false": step.StepFailed} {
		for _, workspace := range []*step.Workspace{nil, {Dir: "/build"}} {
			command := leaving(script+ending, "p/first", "p/d", "p/d/last")
			command.Workspace = workspace
			_, err := r.try(command, r.mounts(files{"p": "/"})...)
			failure, failed := errors.AsType[*step.Failure](err)
			kept := r.expected(files{"a": "1", "c": "2"})
			if !failed || failure.Name != want || failure.Reports != kept.Ref {
				t.Fatalf("ending with %s in %v, the other reports were not kept: %v", ending, workspace, err)
			}
			r.requireWhole(kept)
		}
	}
}
