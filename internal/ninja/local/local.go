// Package local runs edges on the user's machine, as ninja does, and sees what they look at.
package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"strings"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// outputPatience is how long to wait for the processes that keep a command's output open, once its shell has ended in
// the console pool or after an interrupt.
const outputPatience = 5 * time.Second

// Shell runs every command.
const Shell = "/bin/sh"

// A Runner is safe for concurrent use.
type Runner struct {
	Dir string // with no link in it
	// Stdin, Stdout and Stderr are for the console pool.
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

// A Command is a line for the shell.
type Command struct {
	Text    string
	Env     []string // nil for the user's
	Console bool
	Input   io.Reader // outside the console pool; nil for none
	// Observation, if set, is filled in with what the command looks at.
	Observation *Observation
}

// A Run is how a command ended.
type Run struct {
	Output string   // "" in the console pool
	Deps   []string // what its depfile named, if the edge sets "deps"
	Err    error
	Began  time.Time
}

// RunEdge runs an edge, with the given command in place of its own.
func (r *Runner) RunEdge(ctx context.Context, edge *manifest.Edge, command Command) Run {
	if err := r.prepare(edge); err != nil {
		return Run{Err: err}
	}
	defer holdFurtherSignals(ctx)()
	command.Console = edge.Console()
	began := time.Now()
	run := r.Run(ctx, command)
	if run.Began = began; run.Err == nil {
		run.Deps, run.Err = r.finish(edge)
	}
	run.CutIncludes(edge)
	return run
}

// CutIncludes moves to Deps the lines in which a compiler of Microsoft's kind names its headers.
func (run *Run) CutIncludes(edge *manifest.Edge) {
	if edge.Deps() != "msvc" {
		return
	}
	prefix := cmp.Or(edge.Binding("msvc_deps_prefix"), "Note: including file: ")
	var kept strings.Builder
	for line := range strings.Lines(run.Output) {
		if header, found := strings.CutPrefix(line, prefix); found {
			run.Deps = append(run.Deps, strings.TrimSpace(header))
		} else {
			kept.WriteString(line)
		}
	}
	run.Output = kept.String()
}

// Run returns once a command has ended, and all that it started have closed its output. If ctx ends first, the
// command gets the signal that ended it, and as much time as it takes.
func (r *Runner) Run(ctx context.Context, command Command) Run {
	// Once the command has ended, nothing may stop what it has left running.
	outer := ctx
	ctx, cancel := context.WithCancel(context.WithoutCancel(outer))
	defer context.AfterFunc(outer, cancel)()
	if command.Console { // it is in our process group, so the terminal's signals reach it. Ninja sends it none.
		ctx = context.WithoutCancel(ctx)
	}
	process := exec.CommandContext(ctx, Shell, "-c", command.Text)
	// With no Env, package exec would set PWD, which ninja leaves alone.
	if process.Dir, process.Env = r.Dir, command.Env; command.Env == nil {
		process.Env = os.Environ()
	}
	var output bytes.Buffer
	started, drain := func() {}, func() {}
	if command.Console {
		process.Stdin, process.Stdout, process.Stderr = r.Stdin, r.Stdout, r.Stderr
		process.WaitDelay = outputPatience
	} else {
		reader, writer, err := os.Pipe()
		if err != nil {
			return Run{Err: err}
		}
		defer reader.Close()
		process.Stdin = command.Input
		process.Stdout, process.Stderr, process.SysProcAttr = writer, writer, &syscall.SysProcAttr{Setpgid: true}
		process.Cancel = func() error {
			go func() {
				awaitExit(process.Process.Pid)
				_ = reader.SetReadDeadline(time.Now().Add(outputPatience)) // it may be closed by now
			}()
			return syscall.Kill(-process.Process.Pid, signalOf(outer))
		}
		started, drain = func() { _ = writer.Close() }, func() { _, _ = output.ReadFrom(reader) }
	}
	var err error
	if command.Observation != nil {
		command.Observation.abort = func() { _ = process.Cancel() } // it may have ended
		err = runObserved(process, command.Observation, started, drain)
	} else {
		err = process.Start()
		if started(); err == nil {
			drain()
			err = process.Wait()
		}
	}
	if errors.Is(err, exec.ErrWaitDelay) { // something that it started keeps the console
		err = nil
	}
	return Run{Output: output.String(), Err: err}
}

// Path returns the file that a path of the manifest names.
func (r *Runner) Path(name string) string {
	if path.IsAbs(name) {
		return name
	}
	return r.Dir + "/" + name
}

func (r *Runner) prepare(edge *manifest.Edge) error {
	for _, output := range edge.AllOutputs() {
		if err := os.MkdirAll(path.Dir(r.Path(output.Path)), 0o777); err != nil {
			return err
		}
	}
	if depfile := edge.Depfile(); depfile != "" {
		if err := os.MkdirAll(path.Dir(r.Path(depfile)), 0o777); err != nil {
			return err
		}
	}
	if rspfile := edge.Rspfile(); rspfile != "" {
		return os.WriteFile(r.Path(rspfile), []byte(edge.RspfileContent()), 0o666)
	}
	return nil
}

func (r *Runner) finish(edge *manifest.Edge) (deps []string, err error) {
	if rspfile := edge.Rspfile(); rspfile != "" {
		if err := os.Remove(r.Path(rspfile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if edge.Deps() == "" || edge.Depfile() == "" {
		return nil, nil
	}
	data, err := os.ReadFile(r.Path(edge.Depfile()))
	if errors.Is(err, fs.ErrNotExist) {
		return []string{}, nil
	} else if err != nil {
		return nil, err
	}
	depfile, err := manifest.ParseDepfile(data)
	return append([]string{}, depfile.Inputs...), errors.Join(err, os.Remove(r.Path(edge.Depfile())))
}
