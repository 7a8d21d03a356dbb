package logs

import (
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func open(t testing.TB, dir, ninjaVersion string) *Logs {
	t.Helper()
	l, err := Open(dir, func() string { return ninjaVersion })
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func compile(output string, deps ...string) Run {
	return Run{Outputs: []Output{{output, time.Unix(1e9, 1)}}, Command: "cc", Started: time.Unix(1e9, 0), HasDeps: true, Deps: deps}
}

// The hashes are from logs that these versions of ninja wrote.
func TestFormatOfEachNinja(t *testing.T) {
	command := ": " + strings.Repeat("0123456789", 8) + "x"
	for version, want := range map[string]string{
		"1.10.2":               "# ninja log v5\n0\t0\t0\to\tbee4e76678335367\n",
		"1.11.1.git.kitware\n": "# ninja log v5\n0\t0\t0\to\tbee4e76678335367\n",
		"1.12.1":               "# ninja log v6\n0\t0\t0\to\tbee4e76678335367\n",
		"1.13.2":               "# ninja log v7\n0\t0\t0\to\te3dd6df49453437e\n",
	} {
		dir := t.TempDir()
		l := open(t, dir, version)
		l.Record(Run{Outputs: []Output{{Path: "o"}}, Command: command})
		err := l.Save()
		if got, _ := os.ReadFile(filepath.Join(dir, CommandsFile)); err != nil || string(got) != want {
			t.Errorf("%s: got %q, %v; want %q", version, got, err, want)
		}
		if !open(t, dir, "").Current("o", command, "") {
			t.Errorf("%s: the log did not keep its format", version)
		}
	}
}

func TestUnknownVersionsAreNotRead(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{CommandsFile: "# ninja log v8\n0\t0\t0\to\t1\n", DepsFile: depsSignature + "\x05\x00\x00\x00"} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
	}
	if l := open(t, dir, ""); len(l.Warnings) != 2 || len(l.Outputs()) != 0 {
		t.Errorf("warnings %q, outputs %q", l.Warnings, l.Outputs())
	}
}

func TestWhatTheFormatsCannotHoldIsNotVouchedFor(t *testing.T) {
	l := open(t, t.TempDir(), "")
	for _, run := range []Run{compile("a\tb"), compile("o", slices.Repeat([]string{"h"}, maxBodyBytes/wordBytes)...)} {
		if l.Record(run); l.Current(run.Outputs[0].Path, run.Command, "") {
			t.Errorf("%q is current", run.Outputs[0].Path)
		}
	}
}

func twoRuns(t testing.TB) *Logs {
	l := open(t, t.TempDir(), "")
	l.Record(compile("a.o", "a.c", "head"))
	l.Record(compile("b.o", "head"))
	return l
}

func TestATornLogLosesOnlyItsEnd(t *testing.T) {
	l := twoRuns(t)
	commands, deps := l.commands.encode(), l.deps.encode()
	var torn Logs
	if torn.commands.decode(commands[:len(commands)-1]) != nil || torn.deps.decode(deps[:len(deps)-1]) != nil {
		t.Fatal("a torn log was refused")
	}
	first, _ := torn.Deps("a.o")
	if _, second := torn.Deps("b.o"); second || !slices.Equal(first, []string{"a.c", "head"}) || !slices.Equal(torn.Outputs(), []string{"a.o"}) {
		t.Errorf("outputs %q, a.o read %q, b.o has deps: %v", torn.Outputs(), first, second)
	}
}

func FuzzDecode(f *testing.F) {
	l := twoRuns(f)
	f.Add(l.commands.encode())
	f.Add(l.deps.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Logs
		if first.commands.decode(data) == nil && len(data) > 0 {
			if err := second.commands.decode(first.commands.encode()); err != nil || !maps.Equal(first.commands.entries, second.commands.entries) {
				t.Fatalf("%v became %v, %v", first.commands, second.commands, err)
			}
		}
		if first.deps.decode(data) == nil {
			if err := second.deps.decode(first.deps.encode()); err != nil || !reflect.DeepEqual(first.deps, second.deps) {
				t.Fatalf("%v became %v, %v", first.deps, second.deps, err)
			}
		}
	})
}
