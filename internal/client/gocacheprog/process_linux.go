package gocacheprog

import (
	"strings"

	"github.com/prometheus/procfs"
)

// describeProcess returns arguments with a zero between each two.
func describeProcess(pid int) (arguments []byte, parent int, _ error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, 0, err
	}
	words, err := process.CmdLine()
	if err != nil {
		return nil, 0, err
	}
	stat, err := process.Stat()
	return []byte(strings.Join(words, "\x00")), stat.PPID, err
}
