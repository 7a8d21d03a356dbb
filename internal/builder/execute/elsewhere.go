package execute

// No search finds a path that was hashed, measured or cut up. So before a portable result is offered to other paths,
// its command runs once more at a path that has nothing in common with its own. That run is only compared.
// See journal/bugs/portable-part-of-a-path.md.

import (
	"context"
	"errors"
	"log/slog"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/observe"
	"github.com/quarrylabs/quarry/internal/step"
)

// repeatsElsewhere reports whether the step looks at the same files at other paths, and leaves the same. A run that
// fails for any reason only keeps the result to its own paths.
func (a *Attempt) repeatsElsewhere(ctx context.Context, task *step.Task, c *step.Command, record *observe.Record) bool {
	const slowdown, spare = 10, time.Minute
	moved := c.Elsewhere(record.KeepsLastName)
	moved.Timeout = min(c.Timeout, slowdown*a.Timing.Run+spare)
	second := &step.Task{
		Name: task.Name, Command: moved.Encode(), Image: task.Image, Inputs: task.Inputs, Nice: task.Nice,
		SetAside: task.SetAside, Guessed: true, // so that it is the first to end if memory is short
	}
	second.ID = identify(second, a.workspace.inputs)
	slog.Info("running a step again", "step", task.Name, "reason", "its result is to serve other paths")
	began := way{elsewhere: true, onDisk: a.way.onDisk, raised: a.way.raised, unheld: a.way.unheld, room: a.way.room}
	other, err := a.executor.runFrom(ctx, second, Hooks{Starting: a.hooks.Starting}, began)
	defer other.Release()
	if err != nil {
		return false
	}
	seen := other.workspace.record
	return slices.Equal(other.result.Outputs, a.result.Outputs) && slices.Equal(seen.Removed, record.Removed) &&
		slices.Equal(a.workspace.looksInMounts(seen), a.workspace.looksInMounts(record))
}

// looksInMounts leaves out those into the step's own root, among which are the ways to its mounts.
func (w *workspace) looksInMounts(record *observe.Record) []observe.Look {
	return slices.DeleteFunc(slices.Clone(record.Looks), func(look observe.Look) bool {
		return w.Root != "" && step.Within(look.Path, w.Root)
	})
}

// isUnderstood reports whether a command is known to copy a path as it is, or not at all, so that a search is enough.
func (a *Attempt) isUnderstood(c *step.Command) bool {
	if slices.ContainsFunc(c.Env, func(v step.Variable) bool { return v.Name == step.JudgedVariable }) {
		return true
	}
	isOwn := func(v step.Variable) bool { return !slices.Contains(step.DefaultEnv, v) }
	if a.root.system == nil || slices.ContainsFunc(c.Env, isOwn) { // a tool's name then says too little
		return false
	}
	text := command.Join(c.Run...)
	if len(c.Run) == 3 && (c.Run[0] == "sh" || c.Run[0] == "/bin/sh") && c.Run[1] == "-c" {
		text = c.Run[2]
	}
	job, err := command.Understand(text, systemTools{})
	if err != nil {
		return false
	}
	spellings := c.Workspace.Spellings()
	checkout := command.Checkout{KeepsDepfile: true}
	checkout.Holds = func(word string) bool { return spellings.HeldBy([]byte(word)) }
	for _, mount := range c.Workspace.Mounts {
		checkout.Mounts = append(checkout.Mounts, mount.Path)
	}
	judged := job.Portability(checkout)
	return judged.Possible && judged.Preprocess == ""
}

// systemTools is the command.Reader of a step that has the builder's system, and the default PATH.
type systemTools struct{}

func (systemTools) Program(word string) string {
	if strings.Contains(word, "/") && path.Dir(word) != "/usr/bin" && path.Dir(word) != "/bin" {
		return ""
	}
	return word
}

func (systemTools) KeepsLaunchers() bool            { return true }
func (systemTools) ReadFile(string) (string, error) { return "", errors.ErrUnsupported }
