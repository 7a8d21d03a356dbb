package bazel

import (
	"fmt"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

const (
	usesP    = "package m; import `x.test/m/p`; var V = p.V"
	constant = "package p; const V = `as hashed`"
)

// checkEditIsNotShared builds the module m, with an edit between Go's hashing and its compiling.
// It then builds the first version on other machines.
func checkEditIsNotShared(t *testing.T, c *harness.Cluster, flags, edit string, files map[string]string) {
	w := c.Workspace(t)
	checkOut := func() {
		w.Write("m/go.mod", "module x.test/m\ngo 1.24\n")
		for path, text := range files {
			w.Write(path, strings.ReplaceAll(text, "as hashed", "as hashed in "+t.Name()))
		}
	}
	build := func(more string) string {
		script := `cd m && GOFLAGS="$GOFLAGS %s" go build -v %s -o ../m.a . && grep -ao 'as [a-z]* in' ../m.a | sort -u`
		// The program does not hear of the -toolexec, so it must notice the edit.
		w.Write("build", fmt.Sprintf(script, more, flags))
		return onNewMachine(t, w, "env GOFLAGS= "+harness.Program(t), "sh build")
	}
	checkOut()
	w.Write("tool", fmt.Sprintf("case $2 in -V*) ;; *) (cd '%s' && %s) ;; esac; exec \"$@\"", w.Dir, edit))
	contains(t, build(`\"-toolexec=sh '`+w.Path("tool")+`'\"`), "as edited in")
	checkOut()
	if said := build(""); !strings.Contains(said, "as hashed in") {
		t.Fatal("another machine got it", said)
	}
	if flags == "" { // nothing of a build with an overlay is shared
		equal(t, "a third machine's build", build(""), "as hashed in\n")
	}
}

func TestGoSharesNothingThatWasEditedDuringItsBuild(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	const edit, moduleP = "sed -i s/hashed/edited/ ", "module x.test/m/p\n"
	for name, each := range map[string]struct {
		edit  string
		files map[string]string
	}{
		"a source": {edit + "m/p/p.go", map[string]string{"m/m.go": usesP, "m/p/p.go": constant}},
		"an embedded file": {edit + "m/data/v", map[string]string{
			"m/m.go": "package m\nimport \"embed\"\n//go:embed d*\nvar V embed.FS", "m/data/v": "as hashed",
		}},
		"a directory": {"test -d old || { mv m/p old; mv new m/p; }", map[string]string{
			"m/m.go": usesP, "m/p/p.go": constant, "new/p.go": "package p; const V = `as edited in it`",
		}},
		"a replacement": {edit + "p/p.go", map[string]string{
			"m/go.mod": "module x.test/m\ngo 1.24\nrequire x.test/m/p v0.0.0\nreplace x.test/m/p => ../p\n",
			"m/m.go":   usesP, "p/go.mod": moduleP, "p/p.go": constant,
		}},
	} {
		t.Run(name, func(t *testing.T) { checkEditIsNotShared(t, c, "", each.edit, each.files) })
	}
	t.Run("a new program is no edit", func(t *testing.T) {
		w := c.Workspace(t)
		w.Write("go.mod", "module m\n")
		w.Write("m.go", "package m")
		for _, compiled := range []string{"m\n", ""} {
			equal(t, "compiled", onNewMachine(t, w, harness.Program(t), "rm -rf bin; go build -v -o bin/m ."), compiled)
		}
	})
}

func TestGoSharesNoEditOutsideItsModules(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	checkEditIsNotShared(t, c, "-overlay ../overlay.json", "sed -i s/hashed/edited/ p.go", map[string]string{
		"m/m.go": usesP, "m/p/p.go": "", "p.go": constant, "overlay.json": `{"Replace": {"p/p.go": "../p.go"}}`,
	})
}

func TestGoSharesNoEditOfAFileThatIsThenDeleted(t *testing.T) {
	t.Parallel()
	c := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1")
	const edit = "if grep -q edited m/p/p.go; then rm m/p/p.go; else sed -i s/hashed/edited/ m/p/p.go; fi"
	checkEditIsNotShared(t, c, "", edit, map[string]string{"m/m.go": usesP, "m/p/p.go": constant})
}

func TestGoSharesNothingThatAToolHasRewritten(t *testing.T) {
	t.Parallel()
	w := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1").Workspace(t)
	w.Write("m/go.mod", "module m\n")
	w.Write("m/m.go", "package m; const V = `as written`")
	w.Write("other.go", "package m; const V = `as rewritten`")
	w.Write("tool", `for word; do shift; case $word in */m.go) word=../other.go; esac; set -- "$@" "$word"; done; "$@"`)
	build := func(command string) string {
		script := "rm -f m.a; cd m && " + command + " -o ../m.a . && grep -ao 'as r*e*written' ../m.a"
		return onNewMachine(t, w, harness.Program(t), script)
	}
	for _, command := range []string{
		"go build -toolexec 'sh ../tool'", `GOFLAGS="$GOFLAGS '-toolexec=sh ../tool'" go build`,
	} {
		contains(t, build(command+" -a"), "as rewritten")
		contains(t, build("go build"), "as written")
	}
}

func TestGoSharesWhatItCompiledBesideANewCoverageProfile(t *testing.T) {
	t.Parallel()
	w := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1").Workspace(t)
	w.Write("m/go.mod", "module x.test/m\ngo 1.24\n")
	w.Write("m/m.go", usesP)
	w.Write("m/p/p.go", "package p; import `math/bits`; const V = bits.UintSize") // Go starts its cache to load that
	const test = "cd m; rm -f coverage.out; go test -vet=off -coverprofile=coverage.out . >/dev/null"
	equal(t, "the warnings", onNewMachine(t, w, harness.Program(t), test), "")
	equal(t, "compiled elsewhere", onNewMachine(t, w, harness.Program(t), "cd m; go build -v ./p"), "")
}
