package sandbox

import (
	"os"
	"strconv"
	"strings"
	"testing"
)

// placed is a step whose tree has the directories 0 and 1, and which starts in the first place.
func (f fixture) placed(script string, paths ...string) Spec {
	spec := f.shell(script, f.layer(map[string]string{"0/a": "A", "0/sub/b": "B", "1/c": "C"}))
	for i, path := range paths {
		spec.Places = append(spec.Places, Place{Name: string(rune('0' + i)), Path: path})
	}
	spec.Dir = paths[0]
	return spec
}

func TestAPlaceCanBeAlmostAnywhere(t *testing.T) {
	f := start(t, Config{})
	const look = "ls -A / /tmp/ /dev /usr /usr/local /etc; wc -l </proc/self/mountinfo"
	_, ordinary := f.run(f.shell(look))
	for _, path := range []string{
		"/home/ada/p", "/root", "/work/a b/\xff,:\\\n'x", "/build", "/build/p", "/tmp/x/p", "/var/tmp/p", "/opt/p",
		"/usr/quarry-test/p", "/usr/local/quarry-test", "/etc/p", "/dev/shm/x/p",
	} {
		spec := f.placed(`pwd -P; cat a; mv a sub/moved; ln sub/b hard; ln -s hard soft; cat soft
			echo t >/tmp/t; echo s >/dev/shm/s; cat /tmp/t /dev/shm/s /etc/hostname /dev/null; touch /new /usr/new 2>/dev/null || echo fixed`, path)
		f.expect(spec, path+"\nABt\ns\nquarry\nfixed")
		if moved, err := os.ReadFile(spec.Space.Upper() + "/0/sub/moved"); string(moved) != "A" {
			t.Errorf("at %q, Upper holds %q: %v", path, moved, err)
		}
		spec.Space.Release()
		f.expect(f.shell(look), ordinary)
	}
}

func TestPlacesNestAndStandSideBySide(t *testing.T) {
	f := start(t, Config{})
	f.expect(f.placed("cat a ../q/c; echo; ls /home /home/ada; test ! -e /build", "/home/ada/p", "/home/ada/q"), "AC\n/home:\nada\n\n/home/ada:\np\nq")
	f.expect(f.placed("cat a sub/c new/../a 2>/dev/null; ls sub", "/p", "/p/sub"), "ACc")
	f.expect(f.placed("cat a ../../c", "/tmp/p/new/deep", "/tmp/p"), "AC")
}

func TestImpossiblePlacesAreTheStepsFault(t *testing.T) {
	f := start(t, Config{})
	throughLink, linkedSource, noDir := f.placed("true", "/p", "/p/link/x"), f.placed("true", "/p"), f.placed("true", "/p")
	must(t, os.Symlink(shelfDir, f.path(throughLink.Lower)+"/0/link"))
	must(t, os.Symlink(shelfDir, f.path(linkedSource.Lower)+"/link"))
	linkedSource.Places[0].Name, noDir.Dir = "link", "/p/absent"
	for want, spec := range map[string]Spec{
		`"/p/link" must be a directory`: throughLink,
		`"link" must be a directory`:    linkedSource,
		`"/p/a" must be a directory`:    f.placed("true", "/p", "/p/a"),
		`enter "/p/absent"`:             noDir,
		"a link or a file":              f.placed("true", "/dev/fd/p"),
		"cannot be a place":             f.placed("true", "/proc/p"),
		"no clean absolute path":        f.placed("true", "/p/../q"),
		"given twice":                   f.placed("true", "/p", "/p"),
		"too long":                      f.placed("true", "/"+strings.Repeat("n", 300)),
	} {
		if exit, _ := f.run(spec); exit.Ending != NotStarted || !strings.Contains(exit.Reason, want) {
			t.Errorf("the step %v, want %q", exit, want)
		}
	}
	f.expect(f.placed("cat a", "/p"), "A")
}

func TestARootWithTooManyEntriesForAPlaceIsNamed(t *testing.T) {
	f := start(t, Config{})
	entries := map[string]string{}
	for i := range maxNeighbours {
		entries[strconv.Itoa(i)] = ""
	}
	spec := f.placed("true", "/p")
	spec.Root = f.layer(entries)
	if exit, _ := f.run(spec); exit.Ending != NotStarted || !strings.Contains(exit.Reason, "made in /, which") {
		t.Errorf("the step %v", exit)
	}
}
