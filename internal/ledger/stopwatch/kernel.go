package stopwatch

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// File is where a scheduler's directory has the anchor. It ends with a hash that also covers the format's version and
// the boot, so that a file which is damaged, or of another version or boot, reads as none.
const File = "stopwatch"

const format = "quarry stopwatch 1\n"

type kernel struct {
	path string
	boot []byte
}

// OpenClock returns this machine's clock, which keeps its anchor in dir.
func OpenClock(dir string) (Clock, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, fmt.Errorf("identifying this boot: %w", err)
	}
	shift, _ := os.ReadFile("/proc/self/timens_offsets") // a kernel without time namespaces lacks it
	return kernel{filepath.Join(dir, File), slices.Concat(id, shift)}, nil
}

// Uptime includes the time for which the machine was suspended, unlike Go's monotonic clock.
func (kernel) Uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel that Go runs on has it
	return time.Duration(now.Nano())
}

func (k kernel) encode(a Anchor) []byte {
	data, _ := binary.Append(nil, binary.BigEndian, a) // its size is fixed
	sum := sha256.Sum256(slices.Concat([]byte(format), k.boot, data))
	return append(data, sum[:]...)
}

// Keep needs no sync, since a loss of power ends the boot.
func (k kernel) Keep(a Anchor) {
	if err := os.WriteFile(k.path, k.encode(a), 0o600); err != nil {
		slog.Warn("if all schedulers restart, a quarantine may cover more than it is asked to", "error", err)
	}
}

func (k kernel) Kept() (a Anchor) {
	data, _ := os.ReadFile(k.path)
	if _, err := binary.Decode(data, binary.BigEndian, &a); err != nil || !bytes.Equal(data, k.encode(a)) {
		return Anchor{}
	}
	return a
}
