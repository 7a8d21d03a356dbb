package sandbox

// Where the builder is told that its cgroup is delegated to it, each jail has one below that. A step's processes
// are in it from their start, and its init is not. Nothing above the builder's own cgroup is read or written.

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// builderLeaf holds the builder's own processes, since a cgroup that has children can hold none.
const builderLeaf = "builder"

// takeCgroup returns the directory of this process's cgroup, ready for those of jails.
var takeCgroup = sync.OnceValues(func() (string, error) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	if err == nil {
		var dir string
		if dir, err = divideCgroup("/sys/fs/cgroup", string(memberships)); err == nil {
			return dir, nil
		}
	}
	return "", fmt.Errorf("use the delegated cgroup: %w", err)
})

func divideCgroup(mount, memberships string) (string, error) {
	own, unified := strings.CutPrefix(strings.TrimSpace(memberships), "0::")
	if !unified {
		return "", errors.New("this machine has cgroups of version 1, and only those of version 2 can serve")
	}
	dir := strings.TrimSuffix(filepath.Join(mount, own), "/"+builderLeaf)
	if _, err := os.Stat(dir + "/cgroup.type"); err != nil { // which the machine's first cgroup lacks
		return "", fmt.Errorf("the builder has no cgroup of its own: %w", err)
	}
	offered, _ := os.ReadFile(dir + "/cgroup.controllers")
	for _, controller := range []string{"memory", "pids"} {
		if !slices.Contains(strings.Fields(string(offered)), controller) {
			return "", fmt.Errorf("%s lacks the controller %q", dir, controller)
		}
	}
	sweepCgroups(dir + "/cell-") // the earlier word for a jail, which 0.9 leaves behind too
	if err := os.MkdirAll(dir+"/"+builderLeaf, 0o755); err != nil {
		return "", err
	}
	if err := setControl(dir+"/"+builderLeaf, "cgroup.procs", os.Getpid()); err != nil {
		return "", err
	}
	// Kubernetes sets this for each container. When the steps together ran out of memory, the builder would die too.
	if group, _ := os.ReadFile(dir + "/memory.oom.group"); strings.TrimSpace(string(group)) == "1" {
		if err := setControl(dir, "memory.oom.group", 0); err != nil {
			return "", err
		}
	}
	err := setControl(dir, "cgroup.subtree_control", "+memory +pids")
	if errors.Is(err, unix.EBUSY) {
		err = fmt.Errorf("other processes share it: %w", err)
	}
	return dir, err
}

// jailCgroups begins the path of each cgroup of the supervisor with that namespace.
func jailCgroups(dir string, namespace uint32) string {
	return fmt.Sprint(dir, "/cell-", namespace, "-")
}

// sweepCgroups removes the empty ones whose paths begin so.
func sweepCgroups(prefix string) {
	dir, name := filepath.Split(prefix)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), name) {
			_ = unix.Rmdir(dir + entry.Name()) // one that is still dying is met at the next start
		}
	}
}

func setControl(dir, file string, value any) error {
	return os.WriteFile(dir+"/"+file, fmt.Append(nil, value), 0o644)
}

// A cgroup is the directory of a jail's. Its counters are zero until a step meets a bound, which spends the jail.
type cgroup string

func newCgroup(parent string, limits Limits) (cgroup, error) {
	dir, err := os.MkdirTemp(filepath.Split(jailCgroups(parent, namespaceOf("self", "pid"))))
	if err != nil {
		return "", err
	}
	_ = setControl(dir, "memory.swap.max", 0) // a kernel may not count swap
	return cgroup(dir), errors.Join(setControl(dir, "memory.max", limits.MemoryBytes),
		setControl(dir, "memory.oom.group", 1), setControl(dir, "pids.max", limits.Processes+1)) // with the sleeper
}

// verdict reports whether the kernel has refused the step something, or killed a part of it, and how it then ended.
func (g cgroup) verdict(limits Limits) (exit Exit, met bool) {
	if g == "" {
		return Exit{}, false
	}
	memory, memoryErr := os.ReadFile(string(g) + "/memory.events")
	pids, pidsErr := os.ReadFile(string(g) + "/pids.events")
	killed := Exit{Ending: Signalled, Signal: unix.SIGKILL}
	switch err := cmp.Or(memoryErr, pidsErr); {
	case err != nil:
		killed.Starved = "its cgroup's counters are gone: " + err.Error()
	case counter(memory, "oom") > 0:
		return limits.passedMemory(), true
	case counter(memory, "oom_kill") > 0:
		killed.Starved = "the builder ran out of memory"
	case counter(pids, "max") == 0:
		return Exit{}, false
	case g.reached(limits.Processes):
		return limits.passedProcesses(), true
	default:
		killed.Starved = "the builder ran out of processes"
	}
	return killed, true
}

// reached reports whether the step has had so many processes. Some kernels also count a refusal by an outer cgroup.
func (g cgroup) reached(processes int) bool {
	text, _ := os.ReadFile(string(g) + "/pids.peak") // from Linux 6.1
	peak, err := strconv.Atoi(strings.TrimSpace(string(text)))
	return err != nil || peak > processes
}

// counter returns the number on a line such as "oom 2", or 0.
func counter(text []byte, name string) (n int64) {
	_, rest, _ := strings.Cut("\n"+string(text), "\n"+name+" ")
	_, _ = fmt.Sscan(rest, &n)
	return n
}
