package waits

// This file reads the machine's own clocks. Those of a time namespace are shifted, but the times that programs in the
// kernel note are not.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// An Instant is a reading of the machine's monotonic clock, which all processes of a builder share with the kernel.
type Instant = time.Duration

// The offsets never change, and are read before a process can lose its /proc or run out of files.
var offsets, errOffsets = readOffsets()

// readOffsets returns how far this process's clocks are ahead of the machine's, by their names.
func readOffsets() (map[string]time.Duration, error) {
	text, err := os.ReadFile("/proc/self/timens_offsets")
	if errors.Is(err, fs.ErrNotExist) { // a kernel without time namespaces
		return nil, nil
	}
	found := map[string]time.Duration{}
	for line := range strings.Lines(string(text)) {
		var clock string
		var seconds, nanoseconds int64
		if _, err := fmt.Sscan(line, &clock, &seconds, &nanoseconds); err != nil {
			return nil, fmt.Errorf("timens_offsets has %q: %w", line, err)
		}
		found[clock] = time.Duration(seconds)*time.Second + time.Duration(nanoseconds)
	}
	return found, err
}

// CheckClock returns why Now may differ from the kernel's own clock, or nil.
func CheckClock() error { return errOffsets }

var monotonicOffset, bootOffset = offsets["monotonic"], offsets["boottime"]

// Now reads that clock.
func Now() Instant { return read(unix.CLOCK_MONOTONIC) - monotonicOffset }

// Uptime returns the time since the machine booted.
func Uptime() time.Duration { return read(unix.CLOCK_BOOTTIME) - bootOffset }

func read(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // every kernel has both
	return time.Duration(now.Nano())
}
