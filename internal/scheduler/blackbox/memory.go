package blackbox

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime/metrics"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// Memory is far past its limit by a tenth, or by leastExcess if that is more.
	leastExcess = 128 << 20
	// A process that has grown by less than leastGrowth has not filled anything, however little there was.
	leastGrowth = 64 << 20
	// The kernel is asked whenever the process has grown by a further askingStep, and every askingInterval.
	askingStep     = 8 << 20
	askingInterval = 500 * time.Millisecond
)

// A plight says what it means if the process vanishes now. Its values from short on are short plus the kernel's count of kills.
type plight uint64

const (
	ample plight = iota
	// farPast its limit, the death is its own.
	farPast
	// A process is short if it holds more than the kernel has left to give it. The death is its own if the kernel then kills for memory.
	short
)

// wasFatal judges the plight in which the last process was last seen.
func (p plight) wasFatal(k kernel) bool {
	return p == farPast || p >= short && k.kills() > uint64(p-short)
}

// A gauge follows the process's memory.
type gauge struct {
	kernel            kernel
	tooMuch, baseline uint64

	asked     time.Time
	askedWith uint64
	answer    plight
}

func newGauge(k kernel, limit int64) *gauge {
	return &gauge{kernel: k, tooMuch: uint64(limit + max(limit/10, leastExcess)), baseline: heldBytes()}
}

func heldBytes() uint64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64() - samples[1].Value.Uint64()
}

func (g *gauge) read() plight {
	switch held := heldBytes(); {
	case held > g.tooMuch:
		return farPast
	case held < g.baseline+leastGrowth:
		return ample
	case held >= g.askedWith+askingStep || time.Since(g.asked) >= askingInterval:
		if g.asked, g.askedWith, g.answer = time.Now(), held, ample; held > g.kernel.room() {
			g.answer = short + plight(g.kernel.kills())
		}
	}
	return g.answer
}

// A kernel is the directory under which it shows proc and sys.
type kernel string

// number returns what follows a line's first word, or with no word a file's first number.
func (k kernel) number(path, word string) (n uint64, found bool) {
	text, _ := os.ReadFile(filepath.Join(string(k), path))
	if word != "" {
		_, text, _ = bytes.Cut(append([]byte{'\n'}, text...), []byte("\n"+word+" "))
	}
	_, err := fmt.Sscan(string(text), &n)
	return n, err == nil
}

// kills counts the machine's kills for memory, with those in cgroups. A cgroup's own count would
// not do, since systemd and container runtimes make a new one for each start.
func (k kernel) kills() uint64 {
	kills, _ := k.number("proc/vmstat", "oom_kill")
	return kills
}

// room returns the least memory that the machine, or any of the process's cgroups, has left without swapping.
func (k kernel) room() uint64 {
	room := uint64(math.MaxUint64)
	if kibibytes, found := k.number("proc/meminfo", "MemAvailable:"); found {
		room = kibibytes << 10
	}
	for _, cgroup := range k.cgroups() {
		mount, limitFile, words := "sys/fs/cgroup", "memory.max", []string{"anon", "shmem"}
		if slices.Contains(cgroup.Controllers, "memory") {
			mount, limitFile, words = "sys/fs/cgroup/memory", "memory.limit_in_bytes", []string{"total_rss", "total_shmem"}
		} else if cgroup.HierarchyID != 0 {
			continue
		}
		for dir := filepath.Join(mount, cgroup.Path); strings.HasPrefix(dir, mount); dir = filepath.Dir(dir) {
			left, limited := k.number(filepath.Join(dir, limitFile), "")
			if !limited || left > math.MaxInt64/2 { // as the first version says that there is no limit
				continue
			}
			for _, word := range words {
				used, _ := k.number(filepath.Join(dir, "memory.stat"), word)
				left -= min(used, left)
			}
			room = min(room, left)
		}
	}
	return room
}

// cgroups returns none if the kernel does not say.
func (k kernel) cgroups() (cgroups []procfs.Cgroup) {
	if proc, err := procfs.NewFS(filepath.Join(string(k), "proc")); err == nil {
		if self, err := proc.Self(); err == nil {
			cgroups, _ = self.Cgroups()
		}
	}
	return cgroups
}
