package manifest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// These tests compare with the ninja on the PATH.

var randomManifests = flag.Int("manifests", 300, "how many random manifests to compare with ninja")

func (f files) write(t *testing.T, dir string) {
	t.Helper()
	for path, text := range f {
		if err := os.WriteFile(filepath.Join(dir, path), []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
}

func ninjaCommands(dir string, targets ...string) (string, error) {
	command := exec.Command("ninja", append([]string{"-t", "commands"}, targets...)...)
	var stderr strings.Builder
	command.Dir, command.Stderr = dir, &stderr
	out, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%w: %s", err, &stderr)
	}
	return string(out), nil
}

func TestNinjaAgreesOnCornerCases(t *testing.T) {
	testkit.Need(t, "ninja")
	dir := t.TempDir()
	for _, c := range validManifests {
		split(c.text).write(t, dir)
		if got, err := ninjaCommands(dir, strings.Fields(c.target)...); err != nil || got != c.want {
			t.Errorf("%s: ninja gives %q, %v; want %q", c.name, got, err, c.want)
		}
	}
	for _, c := range invalidManifests {
		if strings.Contains(c.want, "more than") || strings.Contains(c.want, "longer") {
			continue // ninja has no such limits
		}
		split(c.text).write(t, dir)
		if out, err := exec.Command("ninja", "-C", dir, "-n").CombinedOutput(); err == nil {
			t.Errorf("ninja accepts %q: %s", c.text, out)
		}
	}
}

// writer makes up manifests from few names, so that scopes and spellings often meet.
type writer struct {
	*rand.Rand
	files       files
	outputs     int
	validations bool
}

func (w *writer) pick(choices ...string) string { return choices[w.IntN(len(choices))] }

func (w *writer) some(most int, part func() string) string {
	var text string
	for range w.IntN(most + 1) {
		text += part()
	}
	return text
}

func (w *writer) space() string { return w.pick(" ", " ", "  ", " $\n  ", " $\r\n") }

func (w *writer) end() string {
	return w.pick("\n", "\n", "\r\n", "\n# note $\n", "\n  # note\r\n")
}

func (w *writer) value() string {
	return w.some(5, func() string {
		return w.pick("x", "-y", " ", "$a", "$b ", "${a.b}", "$a.b", "$$", "$ ", "$:", ":|#", "'", "\t", "é", "$\n   ", "$in ", "$out/", "${in_newline}")
	})
}

func (w *writer) binding() string {
	return w.pick("a", "b", "a.b", "a", "b", "in", "depfile", "command") + w.pick("=", " = ", " =$\n ") + w.value() + w.end()
}

func (w *writer) output(n int) string {
	return w.pick("", "", "./", "x/../", ".//") + fmt.Sprint("o", n) + []string{"", "$ s", "'", "/d", "$:$$"}[n%5] + w.pick("", "", "/", "/.")
}

func (w *writer) input() string {
	if w.outputs > 0 && w.IntN(3) > 0 {
		return w.space() + w.output(w.IntN(w.outputs))
	}
	return w.space() + w.some(4, func() string { return w.pick("/", "../", "./", "d/", "..d/") }) + w.pick("s", "s$a", "s${b}", "s$\n t", "..", "s/..")
}

func (w *writer) edge() string {
	inputs := w.some(3, w.input)
	for _, mark := range []string{"|", "||", "|@"} {
		if w.IntN(3) == 0 && (mark != "|@" || w.validations) {
			inputs += w.pick("", " ") + mark + w.some(2, w.input)
		}
	}
	next := func() string { w.outputs++; return w.space() + w.output(w.outputs-1) }
	outputs := next() + w.some(1, next) + w.some(1, func() string { return " |" + next() })
	return "build" + outputs + w.pick(":", " : ") + w.pick("r", "r", "q", "phony") + inputs + w.end() +
		w.some(2, func() string { return w.pick(" ", "    ") + w.binding() })
}

func (w *writer) rule(name string) string {
	return "rule " + name + w.end() + "  command = " + name + w.value() + w.pick("", " $depfile") + " $in $out" + w.end() +
		w.some(1, func() string { return "  depfile = " + w.value() + w.end() })
}

func (w *writer) statements(depth int) string {
	return w.some(10, func() string {
		switch kind := w.IntN(20); {
		case kind < 9:
			return w.edge()
		case kind < 11 && depth < 3:
			path := fmt.Sprint("file", len(w.files))
			w.files[path] = ""
			keyword, start := "include ", ""
			if kind == 9 {
				keyword, start = "subninja ", w.some(1, func() string { return w.rule("q") })
			}
			w.files[path] = start + w.statements(depth+1)
			return keyword + path + w.end()
		case kind == 11 && w.outputs > 0:
			return "default " + w.output(w.IntN(w.outputs)) + w.end()
		case kind == 12:
			return w.pick("\n", "  \n", "\r\n")
		}
		return w.binding()
	})
}

// damage replaces or adds one byte, before the last newline.
func (w *writer) damage(text string) string {
	at := w.IntN(len(text) - 2)
	return text[:at] + w.pick("", "$", " ", "\n", "\r", "\t", ":", "|", "#", "=", "{") + text[at+w.IntN(2):] + "\n"
}

func TestNinjaAgreesOnRandomManifests(t *testing.T) {
	testkit.Need(t, "ninja")
	dir := t.TempDir()
	files{"build.ninja": "ninja_required_version = 1.11\n"}.write(t, dir)
	_, tooOld := ninjaCommands(dir)
	accepted := 0
	for seed := range uint64(*randomManifests) {
		w := writer{Rand: rand.New(rand.NewPCG(seed, 0)), files: files{}, validations: tooOld == nil}
		text := w.rule("r") + w.rule("q") + w.statements(0) + w.edge()
		if seed%3 == 0 {
			text = w.damage(text)
		}
		w.files["build.ninja"] = text
		w.files.write(t, dir)
		if g, err := w.files.load(); err == nil && g.Nodes["/"] != nil {
			continue // before 1.12, ninja turns this path into an empty one
		}
		got, err := w.files.printed()
		want, ninjaErr := ninjaCommands(dir)
		if err != nil && strings.Contains(err.Error(), "cycle") {
			continue // ninja's tool does not look for cycles
		}
		if got != want || (err == nil) != (ninjaErr == nil) {
			t.Fatalf("seed %d: %q\ngot   %q, %v\nninja %q, %v", seed, w.files, got, err, want, ninjaErr)
		}
		if err == nil {
			accepted++
		}
	}
	if accepted < *randomManifests/2 {
		t.Errorf("only %d of %d manifests were valid", accepted, *randomManifests)
	}
	t.Logf("%d of %d manifests were valid", accepted, *randomManifests)
}

func TestNinjaAgreesOnGeneratedManifests(t *testing.T) {
	project := files{
		"lib.c": "", "odd name.c": "", "main.c": "",
		"CMakeLists.txt": `cmake_minimum_required(VERSION 3.16)
project(p C)
add_custom_command(OUTPUT made.h BYPRODUCTS side.txt COMMAND sh -c "echo '$HOME' > made.h" DEPENDS lib.c VERBATIM)
add_library(shared SHARED lib.c "odd name.c")
set_target_properties(shared PROPERTIES VERSION 1.2.3 SOVERSION 1)
add_library(static STATIC lib.c)
add_executable(app main.c made.h)
target_compile_definitions(app PRIVATE "TEXT=\"a: $b\"")
target_link_libraries(app shared static)
install(TARGETS app)
`,
		"meson.build": `project('p', 'c')
made = custom_target('made', output: 'made.h', command: ['echo', '$HOME'], capture: true)
libs = [shared_library('shared', 'lib.c', 'odd name.c', version: '1.2.3'), static_library('static', 'lib.c')]
test('app', executable('app', 'main.c', made, link_with: libs, c_args: '-DTEXT="a: $b"', install: true))
`,
	}
	for name, configure := range map[string][]string{
		"CMake":                {"cmake", "-G", "Ninja", "-B", "build"},
		"CMake response files": {"cmake", "-G", "Ninja", "-B", "build", "-DCMAKE_NINJA_FORCE_RESPONSE_FILE=1"},
		"CMake multi-config":   {"cmake", "-G", "Ninja Multi-Config", "-B", "build"},
		"Meson":                {"meson", "setup", "build"},
	} {
		t.Run(name, func(t *testing.T) {
			testkit.Need(t, "ninja", "cc", configure[0])
			t.Parallel()
			command := exec.Command(configure[0], configure[1:]...)
			command.Dir = t.TempDir()
			project.write(t, command.Dir)
			if out, err := command.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			compareWithNinja(t, filepath.Join(command.Dir, "build"))
		})
	}
}

// TestNinjaAgreesOnBuildDirectories compares the directories that are given after -args, or else those of the sample projects.
func TestNinjaAgreesOnBuildDirectories(t *testing.T) {
	testkit.Need(t, "ninja")
	dirs := flag.Args()
	if len(dirs) == 0 {
		testkit.Need(t, "cc", "c++", "cmake", "meson")
		for _, project := range []string{"cmake", "meson"} {
			configure := exec.Command("sh", "configure")
			configure.Dir = t.TempDir()
			if err := os.CopyFS(configure.Dir, os.DirFS("../../../test/ninja/testdata/projects/"+project)); err != nil {
				t.Fatal(err)
			}
			if out, err := configure.CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, out)
			}
			dirs = append(dirs, filepath.Join(configure.Dir, "build"))
		}
	}
	for _, dir := range dirs {
		compareWithNinja(t, dir)
	}
}

// compareWithNinja compares the commands of the default targets, and then of every root.
func compareWithNinja(t *testing.T, dir string) {
	g, err := Load("build.ninja", func(path string) ([]byte, error) {
		if !filepath.IsAbs(path) {
			path = filepath.Join(dir, path)
		}
		return os.ReadFile(path)
	})
	if err != nil {
		t.Fatal(err)
	}
	roots, _ := g.roots()
	var names []string
	for _, root := range roots {
		names = append(names, root.Path)
	}
	for _, targets := range [][]string{nil, slices.Concat(names, []string{"build.ninja"})} {
		got, err := printed(g, targets...)
		want, ninjaErr := ninjaCommands(dir, targets...)
		if err != nil || ninjaErr != nil || got != want || got == "" {
			t.Errorf("%s: got %v:\n%s\nninja gives %v:\n%s", dir, err, got, ninjaErr, want)
		}
	}
	t.Logf("%s: %d edges", dir, len(g.Edges))
}
