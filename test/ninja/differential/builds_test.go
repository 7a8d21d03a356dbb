package differential

import (
	"bufio"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

const systemPath = "/usr/local/bin:/usr/bin:/bin"

// A user runs builds. Ninja and Quarry get the same environment from it.
type user struct {
	t            *testing.T
	home, config string
}

// An outcome is what a build printed and left.
type outcome struct {
	code   int
	output string
	files  tree
}

func (u user) ninja(p *project) outcome { return u.run(p, 0, 0, "ninja", "-j2", "-k0") }

func (u user) quarry(p *project) outcome { return u.interrupted(p, 0, 0) }

func (u user) interrupted(p *project, signal syscall.Signal, lines int) outcome {
	return u.run(p, signal, lines, harness.Program(u.t), "ninja", "--explain", "-k0")
}

// run sends the signal, if there is one, once the command has printed so many lines.
func (u user) run(p *project, signal syscall.Signal, lines int, argv ...string) outcome {
	u.t.Helper()
	ctx, cancel := context.WithTimeout(u.t.Context(), harness.Patience)
	defer cancel()
	command := exec.CommandContext(ctx, "sh", append([]string{"-c", "umask " + p.umask + ` && exec "$@"`, "sh"}, argv...)...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	command.Dir = filepath.Join(p.root, p.build)
	command.Env = append([]string{"PATH=" + systemPath, "HOME=" + u.home, "QUARRY_CONFIG=" + u.config}, p.env...)
	pipe, err := command.StdoutPipe()
	harness.Check(u.t, err)
	command.Stderr = command.Stdout
	harness.Check(u.t, command.Start())
	var output strings.Builder
	for scanner := bufio.NewScanner(pipe); scanner.Scan(); {
		output.WriteString(scanner.Text() + "\n")
		if lines--; lines == 0 {
			_ = command.Process.Signal(signal) // It may have ended.
		}
	}
	_ = command.Wait() // ProcessState says how it ended.
	result := outcome{code: command.ProcessState.ExitCode(), output: output.String()}
	if signal == syscall.SIGKILL {
		harness.Await(u.t, "the killed build's edges to end", func() bool { return !anyProcessIn(p.root) })
	}
	result.files = readTree(u.t, p)
	return result
}

func anyProcessIn(dir string) bool {
	links, _ := filepath.Glob("/proc/[0-9]*/cwd") // The pattern is valid.
	return slices.ContainsFunc(links, func(link string) bool {
		target, err := os.Readlink(link)
		return err == nil && strings.HasPrefix(target, dir+"/")
	})
}

var statusLine = regexp.MustCompile(`(?m)^\[\d+/\d+\] edge (\S+)$`)

// edges returns the first outputs of the edges that ninja ran.
func (o outcome) edges() []string {
	var names []string
	for _, match := range statusLine.FindAllStringSubmatch(o.output, -1) {
		names = append(names, match[1])
	}
	slices.Sort(names)
	return slices.Compact(names)
}
