package logs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// These tests take turns with the ninja on the PATH.

const sample = `builddir = logs
flags = old
rule compile
  command = cat $in header > $out && echo $out: $in ./header > $out.d # $flags
  depfile = $out.d
  description = made $out
rule link
  command = xargs cat < $out.rsp > $out
  rspfile = $out.rsp
  rspfile_content = $in
  description = made $out
rule copy
  command = cmp -s $in $out || cp $in $out
  restat = 1
  description = made $out
build a.o: compile a.c || copied
  deps = gcc
build b.o: compile b.c
build copied: copy original
build alias: phony script
build app: link a.o b.o | alias
`

type project struct {
	*testing.T
	dir string
}

func newProject(t *testing.T, text string) project {
	if InstalledNinja() == "" {
		testkit.Lacks(t, "ninja")
	}
	p := project{t, t.TempDir()}
	p.write("build.ninja", text)
	for _, source := range []string{"a.c", "b.c", "header", "original", "script"} {
		p.write(source, source)
		p.date(source, time.Now().Add(-time.Hour))
	}
	return p
}

func (p project) must(err error) {
	p.Helper()
	if err != nil {
		p.Fatal(err)
	}
}

func (p project) write(path, text string) {
	p.must(os.WriteFile(filepath.Join(p.dir, path), []byte(text), 0o666))
}

func (p project) date(path string, t time.Time) { p.must(os.Chtimes(filepath.Join(p.dir, path), t, t)) }

func (p project) run(argv ...string) string {
	p.Helper()
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir = p.dir
	out, err := command.CombinedOutput()
	if err != nil {
		p.Fatalf("%q: %v: %s", argv, err, out)
	}
	return string(out)
}

func (p project) open() *Logs {
	l, err := Open(filepath.Join(p.dir, "logs"), InstalledNinja)
	p.must(err)
	return l
}

func (p project) edges() []*manifest.Edge {
	g, err := manifest.Load(filepath.Join(p.dir, "build.ninja"), os.ReadFile)
	p.must(err)
	targets, err := g.Targets(nil)
	p.must(err)
	edges, err := g.Needed(targets)
	p.must(err)
	return edges
}

func TestNinjaRebuildsWhatIsForgotten(t *testing.T) {
	p := newProject(t, sample)
	p.run("ninja")
	p.must(p.open().Forget("b.o")) // with no Save, as if the build were killed
	if out := p.run("ninja"); !strings.Contains(out, "made b.o") || strings.Contains(out, "made a.o") || strings.Contains(out, "warning") {
		t.Errorf("ninja printed:\n%s", out)
	}
}

func TestReadsWhatNinjaWrote(t *testing.T) {
	text := sample + "rule any\n  command = :\n"
	for length := range 200 { // each branch of the hashes
		text += fmt.Sprintf("build %d: any\n  command = %s\n", length, (": " + strings.Repeat("abcdefghijk", 20))[:length+1])
	}
	p := newProject(t, text)
	p.run("ninja")
	l := p.open()
	for _, edge := range p.edges() {
		if !edge.Phony && !l.Current(edge.Name(), edge.Command(), edge.RspfileContent()) {
			t.Errorf("another hash than ninja's for %q", edge.Command())
		}
	}
	if deps, _ := l.Deps("a.o"); !slices.Equal(deps, []string{"a.c", "header"}) {
		t.Errorf("a.o read %q", deps)
	}
	if want := commandsVersionFor(InstalledNinja()); l.commands.version != want {
		t.Errorf("ninja wrote version %d; want %d", l.commands.version, want)
	}
}
