package harness

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

// A Workspace is a user's directory, in which commands run. Its methods end the
// test when a command does not do as they expect.
type Workspace struct {
	Dir string
	// Config is QUARRY_CONFIG.
	Config string
	// Program, if set, is run in place of this tree's quarry.
	Program string
	// Salt is text that no other workspace has.
	Salt string
	// Omitted, if set, matches what Answers leaves out.
	Omitted *regexp.Regexp

	t    testing.TB
	home string
}

// NewWorkspace returns an empty directory, with no cluster configured.
func NewWorkspace(t testing.TB) *Workspace {
	return &Workspace{Dir: TempDir(t), Salt: rand.Text(), t: t, home: TempDir(t)}
}

// Workspace returns an empty directory whose commands go to the cluster, as its admin.
func (c *Cluster) Workspace(t testing.TB) *Workspace { return NewWorkspace(t).With(c.Config()) }

// With returns the same directory with another QUARRY_CONFIG.
func (w *Workspace) With(config string) *Workspace {
	other := *w
	other.Config = config
	return &other
}

// Path returns the absolute form of a path in the workspace.
func (w *Workspace) Path(path string) string { return filepath.Join(w.Dir, path) }

// Write writes a file and its parent directories, and returns path.
func (w *Workspace) Write(path, text string) string {
	w.t.Helper()
	Check(w.t, os.MkdirAll(filepath.Dir(w.Path(path)), 0o755))
	Check(w.t, os.WriteFile(w.Path(path), []byte(text), 0o644))
	return path
}

// Read returns a file's text.
func (w *Workspace) Read(path string) string {
	w.t.Helper()
	data, err := os.ReadFile(w.Path(path))
	Check(w.t, err)
	return string(data)
}

// Shell runs a script in the workspace, outside any sandbox, and returns its output.
func (w *Workspace) Shell(script string) string {
	w.t.Helper()
	return start(w.t, w.Dir, nil, "sh", "-ec", script).Wait().Expect(w.t, 0).Stdout
}

// StartProgram starts any program in the workspace, and stops it at the end of the test if it still runs.
func (w *Workspace) StartProgram(env []string, argv ...string) *Process {
	w.t.Helper()
	p := start(w.t, w.Dir, env, argv...)
	w.t.Cleanup(func() { p.Terminate() })
	return p
}

// Start starts quarry, and stops it at the end of the test if it still runs.
func (w *Workspace) Start(args ...string) *Process {
	w.t.Helper()
	env := []string{"QUARRY_CONFIG=" + w.Config, "HOME=" + w.home, "XDG_CACHE_HOME=", "XDG_DATA_HOME=", "XDG_STATE_HOME="}
	return w.StartProgram(env, append([]string{cmp.Or(w.Program, Program(w.t))}, args...)...)
}

// Quarry runs quarry to its end.
func (w *Workspace) Quarry(args ...string) Result {
	w.t.Helper()
	return w.Start(args...).Wait()
}

// JSON runs a command with --json, and expects an exit code.
func (w *Workspace) JSON(code int, command string, args ...string) Result {
	w.t.Helper()
	return w.Quarry(append([]string{command, "--json"}, args...)...).Expect(w.t, code)
}

func (w *Workspace) build(code int, state, failure, command string, args []string) Build {
	w.t.Helper()
	build := Decode[Build](w.t, w.JSON(code, command, args...))
	if build.State != state || build.Failure.Name != failure || build.ID == "" || state != "succeeded" && len(build.Outputs) > 0 {
		w.t.Fatalf("%s %q gave %+v, not a build that is %s %s", command, args, build, state, failure)
	}
	return build
}

// Build runs a build that must succeed.
func (w *Workspace) Build(args ...string) Build {
	w.t.Helper()
	return w.build(0, "succeeded", "", "build", args)
}

// BuildFails runs a build that must fail with that name.
func (w *Workspace) BuildFails(failure string, args ...string) Build {
	w.t.Helper()
	return w.build(1, "failed", failure, "build", args)
}

// Detach submits a build and returns its id.
func (w *Workspace) Detach(args ...string) string {
	w.t.Helper()
	return w.build(0, "accepted", "", "build", append([]string{"--detach"}, args...)).ID
}

// Wait waits for a build that must succeed.
func (w *Workspace) Wait(args ...string) Build {
	w.t.Helper()
	return w.build(0, "succeeded", "", "wait", args)
}

// WaitFails waits for a build that must fail with that name.
func (w *Workspace) WaitFails(failure, id string) Build {
	w.t.Helper()
	return w.build(1, "failed", failure, "wait", []string{id})
}

// Cancel cancels a build.
func (w *Workspace) Cancel(id string) {
	w.t.Helper()
	w.Quarry("cancel", id).Expect(w.t, 0)
}

// Steps returns the steps of a build that has ended.
func (w *Workspace) Steps(id string) []StepLine {
	w.t.Helper()
	return DecodeLines[StepLine](w.t, w.JSON(0, "steps", id))
}

// Status returns the cluster's status.
func (w *Workspace) Status() Status {
	w.t.Helper()
	return Decode[Status](w.t, w.JSON(0, "status"))
}

// Cat returns an output's bytes, and checks them against its digest.
func (w *Workspace) Cat(output Output) string {
	w.t.Helper()
	text := w.Quarry("cat", output.Digest).Expect(w.t, 0).Stdout
	if Digest(text) != output.Digest {
		w.t.Fatalf("cat %s printed bytes whose digest is %s", output.Digest, Digest(text))
	}
	return text
}

// Digest returns the digest of a file that holds the text.
func Digest(text string) string { return fmt.Sprintf("sha256:%x", sha256.Sum256([]byte(text))) }

// Home returns the HOME of the workspace's commands.
func (w *Workspace) Home() string { return w.home }
