package ninja

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/quarrylabs/quarry/internal/ninja/local"
)

type silence struct{}

func (silence) Edge(Event)  {}
func (silence) Note(string) {}
func (silence) Lap(string)  {}

// killed returns a project in which a build has left a file of the user's aside.
func killed(t *testing.T, origin string) (*Project, intent) {
	t.Helper()
	p := &Project{runner: &local.Runner{Dir: t.TempDir()}, report: silence{}, noted: map[string]bool{}}
	s := &shelf{dir: p.workDir() + "/1"}
	in := intent{true, origin, s.newName()}
	if err := errors.Join(s.note(in), os.WriteFile(in.aside, []byte("mine"), 0o666)); err != nil {
		t.Fatal(err)
	}
	return p, in
}

func wantMine(t *testing.T, pattern string) {
	t.Helper()
	names, _ := filepath.Glob(pattern)
	if len(names) != 1 {
		t.Fatalf("%s matches %q", pattern, names)
	}
	if text, err := os.ReadFile(names[0]); string(text) != "mine" {
		t.Errorf("got %q, %v", text, err)
	}
}

func TestAFileWithAnyNameComesBack(t *testing.T) {
	const name = "gone/a \"b\"\n\xff"
	p, _ := killed(t, name)
	if err := p.putAllBack(); err != nil {
		t.Fatal(err)
	}
	wantMine(t, p.runner.Dir+"/gone/*")
}

func TestAFileWhosePlaceIsTakenIsKept(t *testing.T) {
	for _, origin := range []string{"taken", "taken/below"} {
		p, _ := killed(t, origin)
		if err := errors.Join(os.WriteFile(p.runner.Path("taken"), nil, 0o666), p.putAllBack()); err != nil {
			t.Fatal(err)
		}
		wantMine(t, p.displacedDir()+"/*/"+origin)
	}
}

// As on a full disk, there is no room to displace it.
func TestAFileThatCannotGoAnywhereStaysAside(t *testing.T) {
	p, in := killed(t, "taken")
	if err := errors.Join(os.WriteFile(p.runner.Path("taken"), nil, 0o666), os.WriteFile(p.displacedDir(), nil, 0o666)); err != nil {
		t.Fatal(err)
	}
	if p.putAllBack() == nil {
		t.Error("there is no error")
	}
	wantMine(t, in.aside)
}

func TestAFileThatAnEarlierReleaseSetAsideComesBack(t *testing.T) {
	p, in := killed(t, "notes")
	if err := errors.Join(os.Remove(filepath.Dir(in.aside)+"/"+journalName), os.Symlink("notes", in.aside+originSuffix), p.putAllBack()); err != nil {
		t.Fatal(err)
	}
	wantMine(t, p.runner.Path("notes"))
}
