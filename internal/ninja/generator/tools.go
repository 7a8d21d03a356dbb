package generator

// This file tells the edges that only compile, link, archive or copy. Any doubt makes an edge one of the others, whose
// steps look at all that they do.

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/step"
)

// toolMarks has, for each kind of tool, a text from each real program of that kind: GCC, Clang and ccache; GNU's, GCC's
// and LLVM's ar.
var toolMarks = map[command.Tool][]string{
	command.Driver:   {"COLLECT_GCC_OPTIONS", "CCC_OVERRIDE_OPTIONS", "CCACHE_DIR"},
	command.Archiver: {"emulation options", "liblto_plugin", "LLVM Archiver"},
}

// tools implements command.Reader.
type tools struct {
	x        *Translation
	machine  *command.Machine
	made     map[string]bool   // the outputs of all edges
	programs map[string]string // by word
	wrappers map[string]bool   // by program
	edge     *manifest.Edge    // the one that is being read
}

func newTools(x *Translation) *tools {
	t := &tools{
		x: x, machine: command.NewMachine(x.Dir, os.Environ()),
		made: map[string]bool{}, programs: map[string]string{}, wrappers: map[string]bool{},
	}
	for _, node := range x.Graph.Nodes {
		if node.Producer != nil && !node.Producer.Phony {
			t.made[x.locate(node.Path)] = true
		}
	}
	return t
}

// understand returns nil unless an edge writes nothing but bytes, and removes only its own outputs. It also reports
// whether the edge looks like a compile.
func (t *tools) understand(edge *manifest.Edge) (_ *command.Job, compiles bool) {
	if t.edge = edge; !t.x.hasWork(edge) {
		return nil, false
	}
	job, err := command.Understand(t.x.command(edge), t)
	if err != nil {
		return nil, false
	}
	own := t.x.filesOf(edge)
	isOthers := func(name string) bool { return !slices.Contains(own, t.x.locate(name)) }
	isOutside := func(name string) bool { return !step.Within(t.x.locate(name), step.DefaultDir) }
	if slices.ContainsFunc(job.Owns, isOthers) || slices.ContainsFunc(job.Writes, isOutside) ||
		slices.ContainsFunc(job.Calls, t.isWrapper) {
		return nil, job.Compiles()
	}
	return job, job.Compiles()
}

// isWrapper reports whether a call runs a script, or an unknown program with the name of a compiler or an archiver.
func (t *tools) isWrapper(call command.Call) bool {
	if call.Tool == command.Builtin {
		return false
	}
	program := t.Program(call.Words[0])
	if _, known := t.wrappers[program]; !known {
		text, _ := os.ReadFile(program) // one that cannot be read is unknown
		marks := toolMarks[call.Tool]
		t.wrappers[program] = bytes.HasPrefix(text, []byte("#!")) ||
			marks != nil && !slices.ContainsFunc(marks, func(mark string) bool { return bytes.Contains(text, []byte(mark)) })
	}
	return t.wrappers[program]
}

func (t *tools) Program(word string) string {
	if _, known := t.programs[word]; !known {
		found := t.machine.Absolute(t.machine.Find(word))
		program, _ := filepath.EvalSymlinks(found) // "" says that there is none
		shadows := func(dir string) bool { return t.made[t.x.locate(filepath.Join(dir, word))] }
		if t.made[program] || t.made[t.x.locate(found)] || t.machine.Find(word) == "" ||
			!strings.Contains(word, "/") && slices.ContainsFunc(filepath.SplitList(os.Getenv("PATH")), shadows) {
			program = ""
		}
		t.programs[word] = program
	}
	return t.programs[word]
}

func (t *tools) KeepsLaunchers() bool { return t.machine.KeepsLaunchers }

// ReadFile reads only the response file that the manifest holds. Any other is a source, or an edge may change it.
func (t *tools) ReadFile(name string) (string, error) {
	if own := t.edge.Rspfile(); own != "" && t.x.locate(name) == t.x.locate(own) {
		return t.edge.RspfileContent(), nil
	}
	return "", errors.ErrUnsupported
}
