package execute

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/steplog"
)

var sample = files{"d/a": "a", "d/sub/b": "*b", "to-d": "->d", "away": "->/etc", "file": "f"}

func TestOutputs(t *testing.T) {
	r := newRig(t, 1<<30)
	for name, c := range map[string]struct {
		script, path string
		want         content.Node
	}{
		"an untouched file":       {":", "d/sub/b", r.node("*b")},
		"an untouched link":       {":", "away", r.node("->/etc")},
		"a merged directory":      {":", "d", r.expected(files{"a": "a", "sub/b": "*b"})},
		"the root":                {":", ".", r.expected(sample)},
		"inputs beside new files": {"printf n >d/new; rm d/a", "d", r.expected(files{"new": "n", "sub/b": "*b"})},
		"a replaced directory":    {"rm -r d; mkdir -p d/sub", "d", r.expected(files{"sub": "/"})},
		"a moved directory":       {"mv d e", "e", r.expected(files{"a": "a", "sub/b": "*b"})},
		"a file made a directory": {"rm file; mkdir file", "file", r.node("/")},
		"a changed mode":          {"chmod +x file", "file", r.node("*f")},
		"new parents":             {"printf x >p/q/r", "p/q/r", r.node("x")},
		"parents below a link":    {"printf x >to-d/q/r", "to-d/q/r", r.node("x")},
		"below an absolute link":  {"rmdir l; ln -s /build/d/sub l", "l/b", r.node("*b")},
		"a new link":              {"ln -s /etc/passwd l", "l", r.node("->/etc/passwd")},
		"locked by the step":      {"mkdir o; printf s >o/s; chmod 0 o/s o .", "o", r.expected(files{"s": "s"})},
	} {
		if got := r.output(shell(c.script, c.path), r.mounts(sample)...); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func generator(script string) step.Command {
	command := shell(script, "gen/build.json")
	command.Outputs[0].Recipe = true
	return command
}

func writeRecipe(reference string) string {
	return `echo '{"steps": {}, "outputs": {"x": "` + reference + `"}}' >gen/build.json`
}

func TestFailures(t *testing.T) {
	r := newRig(t, 1<<30)
	slow := shell("sleep 60", "out")
	slow.Timeout = 10 * time.Millisecond
	for name, c := range map[string]struct {
		command step.Command
		want    step.FailureName
		ending  string
	}{
		"an exit code":         {shell("echo first; echo last >&2; exit 3", "out"), step.StepFailed, "first\nlast\n"},
		"no program":           {step.Command{Run: []string{"./none"}}, step.StepFailed, ""},
		"too slow":             {slow, step.Timeout, ""},
		"no output":            {shell("echo oops", "out"), step.MissingOutput, "oops\n"},
		"a deleted input":      {shell("rm file", "file"), step.MissingOutput, ""},
		"below a file":         {shell(":", "file/x"), step.MissingOutput, ""},
		"below a link out":     {shell(":", "away/passwd"), step.MissingOutput, ""},
		"below a link up":      {shell("rmdir l; ln -s .. l", "l/u"), step.MissingOutput, ""},
		"below a loop":         {shell("rmdir l; ln -s l l", "l/x"), step.MissingOutput, ""},
		"a pipe":               {shell("mkdir out; mkfifo out/p", "out"), step.MissingOutput, ""},
		"a huge file":          {shell("truncate -s 65G out", "out"), step.LimitExceeded, ""},
		"a long path":          {shell("mkdir -p out"+strings.Repeat("/"+strings.Repeat("d", 200), 25), "out"), step.LimitExceeded, ""},
		"a forged output path": {shell(":", "../x"), step.InvalidRecipe, ""},
		"no recipe":            {generator(":"), step.MissingOutput, ""},
		"a directory recipe":   {generator("mkdir gen/build.json"), step.InvalidRecipe, ""},
		"bad JSON":             {generator("echo { >gen/build.json"), step.InvalidRecipe, ""},
		"a path that leaves":   {generator(writeRecipe("../../u")), step.InvalidRecipe, ""},
		"a link that leaves":   {generator(writeRecipe("../away/passwd")), step.InvalidRecipe, ""},
		"a missing path":       {generator(writeRecipe("./none")), step.InvalidRecipe, ""},
		"a recipe uses itself": {generator(writeRecipe("./build.json^x")), step.Cycle, ""},
	} {
		_, err := r.try(c.command, r.mounts(sample)...)
		if failure, ok := errors.AsType[*step.Failure](
			err,
		); !ok || failure.Name != c.want ||
			!strings.HasSuffix(failure.Message, c.ending) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAGeneratedRecipeIsSealedWithAllThatItNames(t *testing.T) {
	r := newRig(t, 1<<30)
	for reference, want := range map[string]content.Node{
		"../to-d":          r.expected(files{"a": "a", "sub/b": "*b"}),
		"../to-d/sub/../a": r.node("a"),
		"./new":            content.File(content.RefOf([]byte("fresh")), false),
	} {
		sealed := r.output(generator("printf fresh >gen/new;"+writeRecipe(reference)), r.mounts(sample)...)
		root, err := recipe.DecodeRoot(r.bytes(sealed.Ref))
		if err != nil || sealed.Kind != content.KindRecipe || root.Outputs[0].Reference.Content != want {
			t.Fatalf("%s: %v, %v", reference, root, err)
		}
		r.requireWhole(want)
	}
}

func TestASealedRecipeIsPassedOnOnlyIfItIsWhole(t *testing.T) {
	r := newRig(t, 1<<30)
	sealed := r.output(generator("printf fresh >gen/new;" + writeRecipe("./new")))
	pass, input := generator("cp in gen/build.json"), content.Mount{Path: "in", Node: content.File(sealed.Ref, false)}
	if got := r.output(pass, input); got != sealed {
		t.Errorf("got %v, want %v", got, sealed)
	}
	r.store.Delete(content.Sum([]byte("fresh")))
	if _, err := r.try(pass, input); err == nil {
		t.Error("a recipe whose file does not exist was accepted")
	}
}

func TestInputsThatNoDiskCouldHoldAreRefusedByName(t *testing.T) {
	r := newRig(t, 1<<30)
	bomb := r.node("x")
	for range 60 {
		bomb = r.stored(content.Mount{Path: "a", Node: bomb}, content.Mount{Path: "b", Node: bomb})
	}
	for _, node := range []content.Node{bomb, content.Link(""), r.mount("", files{strings.Repeat("n", trees.MaxNameBytes+1): ""}).Node} {
		_, err := r.try(copyInputs, content.Mount{Path: "in", Node: node})
		if failure, ok := errors.AsType[*step.Failure](err); !ok || failure.Name != step.LimitExceeded {
			t.Errorf("got %v", err)
		}
	}
}

func TestALongLogKeepsItsHeadAndTail(t *testing.T) {
	r := newRig(t, 1<<30)
	attempt, err := r.try(shell("echo head; head -c 50000000 /dev/zero; echo tail; : >out", "out"))
	if err != nil {
		t.Fatal(err)
	}
	kept := string(r.bytes(attempt.Log))
	if len(kept) > steplog.MaxBytes+100 || !strings.HasPrefix(kept, "head\n") || !strings.HasSuffix(kept, "tail\n") ||
		!strings.Contains(kept, "left out") {
		t.Errorf("kept %d bytes", len(kept))
	}
}

func TestTheFarmsFaultsAreNotTheSteps(t *testing.T) {
	r := newRig(t, 1<<30)
	forged := r.taskOf(shell(": >out", "out"), nil)
	forged.ID[0]++
	attempt, err := r.Run(t.Context(), forged, Hooks{Starting: r.starting})
	attempt.Release()
	if _, blamed := errors.AsType[*step.Failure](err); err == nil || blamed {
		t.Errorf("a lease with another step's identity: %v", err)
	}
	r.imageMoved.Store(true)
	if _, err := r.try(shell("exit 1", "out")); !errors.Is(err, ErrImageChanged) {
		t.Errorf("a run during a change of image: %v", err)
	}
}
