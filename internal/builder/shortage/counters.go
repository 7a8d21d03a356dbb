package shortage

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A counter is a number that the kernel keeps on one line of each of some files. They stay open.
type counter struct {
	files []*os.File
	line  string // its first word
}

// unknown stands for a number that could not be read.
const unknown = -1

func (c counter) count() (total int64) {
	for _, file := range c.files {
		n := numberAfter(file, "\n"+c.line+" ")
		if n == unknown {
			return unknown
		}
		total += n
	}
	return total
}

var texts = sync.Pool{New: func() any { return &[16 << 10]byte{'\n'} }}

// numberAfter usually takes one system call. The file may be nil.
func numberAfter(file *os.File, mark string) int64 {
	text := texts.Get().(*[16 << 10]byte)
	defer texts.Put(text)
	length, _ := unix.Pread(int(file.Fd()), text[1:], 0)
	if !bytes.Contains(text[:1+max(length, 0)], []byte(mark)) { // the kernel gives a page at a time
		length, _ = file.ReadAt(text[1:], 0)
	}
	_, rest, _ := bytes.Cut(text[:1+length], []byte(mark))
	for word := range bytes.FieldsSeq(rest) {
		if n, err := strconv.ParseInt(string(word), 10, 64); err == nil {
			return n
		}
		break
	}
	return unknown
}

// forkRefusals counts the forks that the builder's cgroups have refused.
func forkRefusals(root, memberships string) counter {
	// Where there are both, the second also counts the limits of other services below the cgroup.
	return counter{openInCgroups(root, memberships, "pids", "pids.events.local", "pids.events"), "max"}
}

// memoryKills counts the processes that the kernel has killed for memory in the builder's
// nearest cgroup that keeps such a count, or else on the machine.
func memoryKills(root, memberships string) counter {
	files := openInCgroups(root, memberships, "memory", "memory.events", "memory.oom_control")
	machine, _ := os.Open("/proc/vmstat") // or else its count is unknown
	files = append(files, machine)
	for _, outer := range files[1:] {
		_ = outer.Close()
	}
	return counter{files[:1], "oom_kill"}
}

// openInCgroups opens the first of names in each cgroup, from the innermost on. It takes the lines of /proc/PID/cgroup, of either version.
func openInCgroups(root, memberships, controller string, names ...string) (files []*os.File) {
	for line := range strings.Lines(memberships) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(fields) < 3 || fields[1] != "" && !slices.Contains(strings.Split(fields[1], ","), controller) {
			continue
		}
		mount := filepath.Join(root, fields[1])
		for dir := filepath.Join(mount, fields[2]); strings.HasPrefix(dir, mount); dir = filepath.Dir(dir) {
			for _, name := range names {
				if file, err := os.Open(filepath.Join(dir, name)); err == nil {
					files = append(files, file)
					break
				}
			}
		}
	}
	return files
}
