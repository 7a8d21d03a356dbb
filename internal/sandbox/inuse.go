package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// TellsOfCopies reports whether an overlay asks the FUSE server for a file's flags as it copies the file up.
func (s *Sandbox) TellsOfCopies() bool { return s.fuse != nil && kernelIsAtLeast(5, 15) }

// Processes are those of one run, as the builder finds them. Once it has ended, they may be those of another.
type Processes struct {
	supervisor, init int
	namespace        uint32
}

// Processes returns those of the Space's run.
func (s *Space) Processes() Processes {
	return Processes{s.sandbox.supervisor.Pid, int(s.line.initID), s.line.number}
}

// Include takes a thread's id as a FUSE request has it.
func (p Processes) Include(thread uint32) bool {
	return namespaceOf(fmt.Sprint(p.supervisor, "/root/proc/", thread), "pid") == p.namespace
}

// MayUse reports whether one has a file open or mapped whose inode number matches, or hides what it has.
// It touches no file of theirs, so the FUSE server may call it.
func (p Processes) MayUse(matches func(inode uint64) bool) bool {
	root := jailOf(fmt.Sprint("/proc/", p.init, "/"))
	return slices.ContainsFunc(processesIn(root), func(pid int) bool {
		inodes, err := inodesInUse(livingThread(root + "/proc/" + strconv.Itoa(pid)))
		hasEnded := errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH)
		return err != nil && !hasEnded || slices.ContainsFunc(inodes, matches)
	})
}

// inodesInUse reads the descriptors first, since a file is open before it is mapped.
func inodesInUse(process string) (inodes []uint64, _ error) {
	descriptors, err := os.ReadDir(process + "/fdinfo")
	if err != nil {
		return nil, err
	}
	for _, fd := range descriptors {
		info, _ := os.ReadFile(process + "/fdinfo/" + fd.Name()) // or else it was closed
		_, rest, _ := strings.Cut(string(info), "\nino:")
		inodes = append(inodes, numberAt(rest, 0))
	}
	mappings, err := os.ReadFile(process + "/maps")
	for line := range strings.Lines(string(mappings)) {
		const inodeColumn = 4
		inodes = append(inodes, numberAt(line, inodeColumn))
	}
	return inodes, err
}

// numberAt returns one of a text's words as a number, or zero.
func numberAt(text string, index int) (number uint64) {
	if words := strings.Fields(text); index < len(words) {
		number, _ = strconv.ParseUint(words[index], 10, 64)
	}
	return number
}
