package local

import (
	"bytes"
	"os"
	"strconv"
	"syscall"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
)

// killDescendants ends all processes below a launcher, whatever their groups. It adopts those that lose their parents, so none escapes.
func killDescendants(launcher *os.Process) {
	killed := map[int]bool{}
	for more := true; more; {
		children := childrenByParent()
		if more = false; launcher.Signal(syscall.Signal(0)) != nil { // its id may be another's by now
			return
		}
		for open := children[launcher.Pid]; len(open) > 0; open = open[1:] {
			pid := open[0]
			if open = append(open, children[pid]...); !killed[pid] {
				_ = syscall.Kill(pid, syscall.SIGKILL) // it may have ended
				killed[pid], more = true, true
			}
			delete(children, pid)
		}
	}
}

func childrenByParent() map[int][]int {
	children := map[int][]int{}
	names, _ := disk.ReadNames("/proc") // the launcher was started from there
	for _, name := range names {
		pid, err := strconv.Atoi(name)
		if err != nil {
			continue
		}
		stat, _ := os.ReadFile("/proc/" + name + "/stat")                                     // it may have ended
		if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > 1 { // its state and its parent come first
			parent, _ := strconv.Atoi(string(fields[1]))
			children[parent] = append(children[parent], pid)
		}
	}
	return children
}
