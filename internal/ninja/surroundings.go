package ninja

// This file says what a command depends on beside files.

import (
	"bufio"
	"fmt"
	"maps"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/step"
)

// shellVariables tell only of the way by which the user's shell came to run this program.
var shellVariables = []string{"_", "OLDPWD", "PWD", "SHLVL"}

// sharingRules rises when results of the cluster that used to be accepted no longer are, so that each edge is judged
// again.
const sharingRules = 1

// lookRules rises when records of this machine's edges come to hold more, so that each runs again.
const lookRules = 3

// surroundings are hashes of what a command depends on beside files.
type surroundings struct {
	here, remote uint64
	compiles     uint64 // for a compiler on this machine, which may ask about the processor
	umask        uint32
}

// environment returns the user's variables in order, without the shellVariables.
func environment() []string {
	env := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains(shellVariables, name)
	})
	slices.Sort(env)
	return env
}

func (b *build) readSurroundings() surroundings {
	umask := unix.Umask(0o022)
	unix.Umask(umask)
	env := environment()
	var system unix.Utsname
	_ = unix.Uname(&system) // it fails only for a bad address
	groups, _ := os.Getgroups()
	boot := disk.Boot()                                   // the machine may have another processor after a start
	priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0) // a process may ask for its own
	here := fmt.Appendf(nil, "%d %d %d %d %d %q %q %d %d %d %v %s", step.Behaviour, lookRules, boot, runtime.NumCPU(),
		priority, fmt.Sprint(signEnvironment()), b.machine.Env["PWD"], umask, os.Geteuid(), os.Getegid(), groups, system)
	for _, resource := range []int{unix.RLIMIT_STACK, unix.RLIMIT_AS, unix.RLIMIT_DATA, unix.RLIMIT_FSIZE,
		unix.RLIMIT_CPU, unix.RLIMIT_CORE, unix.RLIMIT_NOFILE} {
		var limit unix.Rlimit
		_ = unix.Getrlimit(resource, &limit) // likewise
		here = fmt.Append(here, limit)
	}
	variables := maps.Clone(b.machine.Env)
	for _, declaration := range b.declarations {
		for _, name := range declaration.Env {
			variables[name] = fmt.Sprint(os.LookupEnv(name))
		}
	}
	remote := fmt.Appendf(nil, "%d %d %q %q %d %v %v %q", step.Behaviour, sharingRules, variables, os.Getenv("PATH"),
		umask, b.machine.Objection, b.machine.KeepsLaunchers, b.declarations)
	compiles := fmt.Append(slices.Clone(remote), describeProcessor(),
		slices.DeleteFunc(env, func(variable string) bool {
			return !command.HasAnyPrefix(variable, "TZ", "LANG", "LC_") // a step has fixed ones
		}))
	return surroundings{xxhash.Sum64(here), xxhash.Sum64(remote), xxhash.Sum64(compiles), uint32(umask)}
}

// describeProcessor returns the lines of the first processor that tell its kind.
func describeProcessor() (kind string) {
	file, err := os.Open("/proc/cpuinfo")
	if err != nil {
		return ""
	}
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan() && lines.Text() != ""; {
		if command.HasAnyPrefix(lines.Text(), "model", "flags", "cache size", "Features", "CPU ") {
			kind += lines.Text()
		}
	}
	return kind
}

// hashCommand returns what r.Command must be.
func (b *build) hashCommand(t *task, r *state.Record) uint64 {
	around := b.surroundings.here
	if r.Remote {
		around = b.surroundings.remote
	} else if r.Compiles {
		around = b.surroundings.compiles
	}
	hash := xxhash.NewWithSeed(around)
	for _, text := range append(t.outputNames(), t.command(), t.Rspfile(), t.RspfileContent(), t.Deps(), t.Depfile()) {
		_, _ = hash.WriteString(text + "\x00") // it never fails
	}
	return hash.Sum64()
}
