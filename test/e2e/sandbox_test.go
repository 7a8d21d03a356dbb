package e2e_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestWhatAStepSees(t *testing.T) {
	w := onShared(t)
	w.Write("in", "text")
	for _, test := range []struct{ script, want string }{
		{"pwd", "/build"},
		{"ls -A", "in"},
		{"ls -A /tmp; touch /tmp/litter", ""},
		{"ls -A /tmp", ""},
		{"echo $PATH $HOME $TMPDIR ${QUARRY_CONFIG-unset} ${GOMAXPROCS-unset}", "/usr/local/bin:/usr/bin:/bin /tmp /tmp unset unset"},
		{"for d in /usr/bin /etc; do test -w $d || echo read-only; done", "read-only read-only"},
		{"tail -n +3 /proc/net/dev | grep -v -e lo: -e tunl -e sit -e gre -e ip6 -e ip_vti -e erspan || true", ""},
		{fmt.Sprintf("test -e '%s' || echo hidden", harness.Shared(t).Config()), "hidden"},
		{"mkdir -p a/b; echo new >a/b/c; cat a/b/c", "new"},
	} {
		got := textOf(w, only(shell("seen=$("+test.script+"); echo $seen >out", inputs{"in": "./in"})))
		equal(t, test.script, got, test.want+"\n")
	}
}

func TestRunIsAnArgumentVector(t *testing.T) {
	w := onShared(t)
	w.Write("bin/tool", "#!/bin/sh\nprintf '%s|' \"$@\" \"$HOME\" >deep/er/out\n")
	w.Shell("chmod +x bin/tool")
	for _, test := range []struct{ word, path string }{{"bin/tool", "/bin"}, {"tool", "/build/bin"}} {
		equal(t, test.word, textOf(w, only(step{
			Run:     []string{test.word, "$HOME", "a b", "*", ""},
			Inputs:  inputs{"bin": "./bin"},
			Env:     names{"PATH": test.path, "HOME": "/nowhere"},
			Outputs: names{"out": "deep/er/out"},
		})), "$HOME|a b|*||/nowhere|")
	}
}

func TestWritingToAnInputHarmsNobody(t *testing.T) {
	_, w := onOwn(t, small()...)
	w.Write("dir/file", "original")
	in := inputs{"dir": "./dir", "file": "./dir/file"}
	textOf(w, only(shell("for f in file dir/file; do (chmod 777 $f; echo changed >>$f; rm $f) || true; done; touch out", in)))
	equal(t, "text", textOf(w, only(shell("test ! -x file; cat file dir/file >out", in))), "originaloriginal")
}

func TestStepThatPrintsAGigabyte(t *testing.T) {
	w := onShared(t)
	build := w.BuildFails("step_failed", w.WriteRecipe("build.json", only(shell("head -c 1000000000 /dev/zero; echo the end; false", nil))))
	if message := build.Failure.Message; len(message) > 1<<20 || !strings.HasSuffix(strings.TrimSpace(message), "the end") {
		t.Errorf("the message has %d bytes, and ends with %q", len(message), message[max(0, len(message)-40):])
	}
}

func TestChildrenDieWithTheirStep(t *testing.T) {
	w := onShared(t)
	child, parent := harness.NewGate(t), harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", only(shell("setsid sh -c '"+child.Command()+"' & "+parent.Then("touch out"), nil))))
	child.AwaitArrival()
	parent.Open()
	w.Wait(id)
	child.AwaitEmpty()
}

func TestFreshToolsRunAtOnce(t *testing.T) {
	w := onShared(t)
	r := recipe{Steps: steps{}, Outputs: names{}}
	const tools = 64
	w.Shell(fmt.Sprintf("for i in $(seq %d); do { cat /bin/touch; echo %s $i; } >tool$i; chmod +x tool$i; done", tools, w.Salt))
	for i := 1; i <= tools; i++ {
		name := fmt.Sprint("tool", i)
		r.Steps[name] = step{Run: []string{"./touch", "out"}, Inputs: inputs{"touch": "./" + name}, Outputs: names{"out": "out"}}
		r.Outputs[name] = name + "^out"
	}
	equal(t, "outputs", len(w.Build(w.WriteRecipe("build.json", r)).Outputs), tools)
}
