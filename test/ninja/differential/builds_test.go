package differential

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/view"
	"github.com/quarrylabs/quarry/test/harness"
)

const systemPath = "/usr/local/bin:/usr/bin:/bin"

// witnessFD is open in every build. A script writes its name there, which reaches the test only from the user's disk.
const witnessFD = 9

// A user runs builds. Ninja and Quarry get the same environment from it.
type user struct {
	t            *testing.T
	home, config string
}

// An outcome is what a build printed and left.
type outcome struct {
	code   int
	output string
	report struct {
		harness.Build
		Unverified []string
	}
	files tree
	kept  []string // the contents of the files that Quarry has ever replaced
	next  []string // the edges that ninja would run if it built again
	ran   []string // the scripts that really ran, as often as they did, in order of their names
}

// An interruption ends a build. SIGKILL comes before so many changes to files, and another signal after so many lines.
type interruption struct {
	signal syscall.Signal
	count  int
}

func (u user) needViews() {
	if err := view.Available(u.home + "/views"); err != nil {
		u.t.Skip(err)
	}
}

func (u user) ninja(p *project) outcome { return u.run(p, interruption{}, "ninja", "-j2", "-k0") }

// rehearse returns what ninja would do now. It builds a copy, at the checkout's own path, and then takes any looks.
func (u user) rehearse(p *project, looks ...func()) outcome {
	harness.Check(u.t, os.Rename(p.root, p.root+".real"))
	harness.Check(u.t, exec.CommandContext(u.t.Context(), "cp", "-a", p.root+".real", p.root).Run())
	result := u.ninja(p)
	result.next = u.run(p, interruption{}, "ninja", "-n").edges()
	for _, look := range looks {
		look()
	}
	harness.Check(u.t, os.RemoveAll(p.root))
	harness.Check(u.t, os.Rename(p.root+".real", p.root))
	return result
}

func (u user) quarry(p *project, flags ...string) outcome {
	return u.interrupted(p, interruption{}, flags...)
}

func (u user) interrupted(p *project, end interruption, flags ...string) outcome {
	return u.run(p, end, append([]string{harness.Program(u.t), "ninja", "--json", "--explain", "-k0"}, flags...)...)
}

func (u user) run(p *project, end interruption, argv ...string) outcome {
	u.t.Helper()
	ctx, cancel := context.WithTimeout(u.t.Context(), harness.Patience)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", append([]string{"-c", "umask " + p.umask + ` && exec "$@"`, "sh"}, argv...)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	command.Dir = filepath.Join(p.root, p.build)
	command.Env = append([]string{"PATH=" + systemPath, "HOME=" + u.home, "QUARRY_CONFIG=" + u.config}, p.env...)
	witnessed, witness, err := os.Pipe()
	harness.Check(u.t, err)
	defer witnessed.Close()
	command.ExtraFiles = append(make([]*os.File, witnessFD-3), witness)
	var stdout, stderr strings.Builder
	command.Stdout = &stdout
	pipe, err := command.StderrPipe()
	harness.Check(u.t, err)
	killed := end.signal == syscall.SIGKILL
	command.SysProcAttr = &syscall.SysProcAttr{Ptrace: killed}
	runtime.LockOSThread() // The thread that starts a process is its tracer.
	defer runtime.UnlockOSThread()
	harness.Check(u.t, command.Start())
	harness.Check(u.t, witness.Close())
	read := make(chan struct{})
	go func() {
		defer close(read)
		for scanner, lines := bufio.NewScanner(pipe), 1; scanner.Scan(); lines++ {
			if stderr.WriteString(scanner.Text() + "\n"); lines == end.count && !killed {
				_ = command.Process.Signal(end.signal) // It may have ended.
			}
		}
	}()
	if killed {
		harness.Check(u.t, killAtChange(command.Process.Pid, end.count))
	}
	harness.Check(u.t, witnessed.SetReadDeadline(time.Now().Add(harness.Patience)))
	names, err := io.ReadAll(witnessed) // This waits for the commands that outlive a killed build.
	if err != nil {
		u.t.Fatalf("a process of %q does not end", argv)
	}
	<-read
	_ = command.Wait() // ProcessState says how it ended.
	result := outcome{code: command.ProcessState.ExitCode(), ran: slices.Sorted(strings.FieldsSeq(string(names)))}
	if result.output = stderr.String(); json.Unmarshal([]byte(stdout.String()), &result.report) != nil ||
		result.report.State == "" {
		result.output += strings.TrimSuffix(stdout.String(), "\n") + "\n"
	}
	result.files, result.kept = readTree(u.t, p), readKept(u.t, p)
	return result
}

var (
	statusLine = regexp.MustCompile(`(?m)^\[\d+/\d+\] edge (\S+)$`)
	hereLine   = regexp.MustCompile(`(?m)^quarry: (\S+) runs on this machine`)
)

// edges returns the first outputs of the edges that ninja ran.
func (o outcome) edges() []string { return o.named(statusLine) }

func (o outcome) named(line *regexp.Regexp) []string {
	var names []string
	for _, match := range line.FindAllStringSubmatch(o.output, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
}
