// Package runner runs the quarry command as a user does, and reads its JSON.
package runner

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/creack/pty"
)

// Client is one user's quarry command.
type Client struct {
	Program string
	Config  string // QUARRY_CONFIG
	Home    string // where the command keeps what it remembers between runs
	// Terminal gives the command one as its standard error, so that it asks for progress and shows it.
	Terminal bool
}

// Outputs are the outputs of a build or a step, by name.
type Outputs map[string]Output

// Output is one of them.
type Output struct{ Digest, Kind string }

// FileDigests returns the digests of the outputs that are files.
func (o Outputs) FileDigests() map[string]string {
	digests := map[string]string{}
	for name, output := range o {
		if output.Kind == "file" {
			digests[name] = output.Digest
		}
	}
	return digests
}

// Build is what `quarry build` printed, and what the process cost.
type Build struct {
	ID, State  string
	Outputs    Outputs
	Failure    struct{ Name, Step, Message string }
	Start, End time.Time `json:"-"`
	Cost       `json:"-"`
}

// Cost is what a process used.
type Cost struct {
	CPU    time.Duration
	Memory int64              // its peak resident bytes
	Read   int64              // the bytes that it had the disk read
	Phases map[string]float64 // in seconds, as --timings gave them
}

// Step is a line of `quarry steps`.
type Step struct {
	Name, How, Builder string
	Outputs            Outputs
	Started, Recorded  time.Time
	Attempts           int
}

// Status is what `quarry status` prints.
type Status struct {
	Leader        string
	Executions    int
	BearsZoneLoss bool `json:"bears_zone_loss"`
	Nodes         []struct {
		Name, Role, Zone  string
		Up                bool
		Slots, Executions int
	}
}

// Build builds a recipe. The error is nil only if the build succeeded; the times are set in any case.
func (c Client) Build(ctx context.Context, recipe string, flags ...string) (Build, error) {
	build := Build{Start: time.Now()}
	out, cost, err := c.Run(ctx, append([]string{"build", recipe, "--timings"}, flags...)...)
	build.End, build.Cost = time.Now(), cost
	unreadable := json.Unmarshal(out, &build)
	switch {
	case build.State == "failed":
		return build, fmt.Errorf("build %s failed: %s in %q: %q", build.ID, build.Failure.Name, build.Failure.Step, build.Failure.Message)
	case err != nil:
		return build, err
	case unreadable != nil || build.State != "succeeded":
		return build, fmt.Errorf("quarry build exited with 0 and printed %q", out)
	}
	return build, nil
}

// Steps lists the steps of a finished build.
func (c Client) Steps(ctx context.Context, id string) ([]Step, error) {
	out, _, err := c.Run(ctx, "steps", id)
	if err != nil {
		return nil, err
	}
	var steps []Step
	for decoder := json.NewDecoder(bytes.NewReader(out)); ; {
		var step Step
		if err := decoder.Decode(&step); errors.Is(err, io.EOF) {
			return steps, nil
		} else if err != nil {
			return nil, fmt.Errorf("quarry steps: %w", err)
		}
		steps = append(steps, step)
	}
}

// Status asks for the state of the cluster, which may be a second old.
func (c Client) Status(ctx context.Context) (Status, error) {
	var status Status
	out, _, err := c.Run(ctx, "status")
	if err != nil {
		return status, err
	}
	return status, json.Unmarshal(out, &status)
}

// Dashboard serves one until stop is called, and returns its address.
func (c Client) Dashboard(ctx context.Context) (url string, stop func(), err error) {
	command := c.command(ctx, "dashboard")
	out, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return "", nil, err
	}
	stop = func() { _, _ = command.Process.Kill(), command.Wait() }
	var serving struct{ URL string }
	if err := json.NewDecoder(out).Decode(&serving); err != nil {
		stop()
		return "", nil, fmt.Errorf("quarry dashboard: %w", err)
	}
	return serving.URL, stop, nil
}

func (c Client) command(ctx context.Context, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.Program, append(args, "--json")...)
	command.Env = append(os.Environ(), "QUARRY_CONFIG="+c.Config, "HOME="+c.Home, "XDG_CACHE_HOME="+c.Home+"/.cache")
	return command
}

// Run runs any command with --json, and returns its standard output and what it used.
func (c Client) Run(ctx context.Context, args ...string) (out []byte, cost Cost, err error) {
	command := c.command(ctx, args...)
	var stderr strings.Builder
	if command.Stderr = &stderr; c.Terminal {
		out, err = outputAtTerminal(command, &stderr)
	} else {
		out, err = command.Output()
	}
	if state := command.ProcessState; state != nil {
		cost.CPU = state.UserTime() + state.SystemTime()
		if usage, ok := state.SysUsage().(*syscall.Rusage); ok {
			cost.Memory, cost.Read = usage.Maxrss<<10, usage.Inblock*512
		}
	}
	cost.Phases = parseTimings(stderr.String())
	if err != nil {
		last := strings.TrimSpace(stderr.String()[max(0, stderr.Len()-400):])
		err = fmt.Errorf("quarry %s: %w: %q", args[0], errors.Join(ctx.Err(), err), last)
	}
	return out, cost, err
}

// outputAtTerminal is command.Output with a terminal as standard error. What that showed goes to screen.
func outputAtTerminal(command *exec.Cmd, screen io.Writer) ([]byte, error) {
	master, terminal, err := pty.Open()
	if err != nil {
		return nil, err
	}
	defer master.Close()
	var showing sync.WaitGroup
	showing.Go(func() { _, _ = io.Copy(screen, master) }) // it ends with an error once the terminal is closed
	command.Stderr, command.Env = terminal, append(command.Env, "TERM=xterm")
	out, err := command.Output()
	err = errors.Join(err, terminal.Close())
	showing.Wait()
	return out, err
}

func parseTimings(stderr string) map[string]float64 {
	phases := map[string]float64{}
	_, laps, _ := strings.Cut(stderr, "Timings: ")
	for lap := range strings.SplitSeq(laps, ", ") {
		var name string
		var seconds float64
		if _, err := fmt.Sscanf(lap, "%s %f s", &name, &seconds); err != nil {
			break
		}
		phases[name] = seconds
	}
	return phases
}
