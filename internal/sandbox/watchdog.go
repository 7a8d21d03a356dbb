package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// watchInterval is the time between looks at a step. A shorter step is never looked at.
	watchInterval = 100 * time.Millisecond
	// restFactor holds each kind of look to this fraction of one core, however large the step.
	restFactor = 200
	maxRest    = 2 * time.Second
	// diskBytesPerMillisecond, several times what a step can write, spaces the looks at a large limit.
	diskBytesPerMillisecond = 32 << 20
	// calmFactor spaces them further while the disk hardly fills.
	calmFactor = 8
	// leastFileBytes is what a file counts at least, so that empty ones cannot use up the inodes.
	leastFileBytes = 4096
)

// A watchdog measures one step from outside. It needs no cgroup.
type watchdog struct {
	limits      Limits
	machine     *machineUse
	init        int
	root, upper string
	tmp         []string // where it can keep files in memory
	given       int64
	tasks, disk look
	used        usage // by the step, at the last looks
	least       usage // by the machine, since then
}

func newWatchdog(limits Limits, machine *machineUse, initPID int, r *request) *watchdog {
	cell := "/proc/" + strconv.Itoa(initPID) + "/root"
	w := &watchdog{
		limits: limits, machine: machine, init: initPID, root: cell + stepRoot, upper: r.upper, given: r.given, tmp: []string{cell + stepRoot + "/tmp"},
		disk: look{last: time.Now(), next: time.Now().Add(limits.diskRest())}, least: usage{disk: math.MaxInt64},
	}
	if slices.ContainsFunc(r.places, func(p Place) bool { return holds(sharedMemory, p.Path) && p.Path != sharedMemory }) {
		w.tmp = append(w.tmp, cell+sceneRoot+sharedMemory)
	}
	return w
}

func (l Limits) diskRest() time.Duration {
	return min(time.Duration(l.DiskBytes/diskBytesPerMillisecond)*time.Millisecond, maxRest)
}

func (l Limits) memory() string    { return fmt.Sprintf("%d MiB of memory", l.MemoryBytes>>20) }
func (l Limits) disk() string      { return fmt.Sprintf("%d MiB of disk", l.DiskBytes>>20) }
func (l Limits) processes() string { return fmt.Sprintf("%d processes and threads", l.Processes) }

// PassedDisk returns the Exit of a step that took too much disk.
func (l Limits) PassedDisk() Exit { return Exit{Ending: LimitPassed, Reason: l.disk()} }

// tmpUse returns the memory that a tmpfs takes. One that nears its bound on files counts as past the limit, before it refuses any.
func (l Limits) tmpUse(tmp *unix.Statfs_t) int64 {
	const bytesPerFile = 1024
	if tmp.Ffree < tmp.Files/2 {
		return l.MemoryBytes
	}
	return int64(tmp.Blocks-tmp.Bfree)*tmp.Bsize + int64(tmp.Files-tmp.Ffree)*bytesPerFile
}

func (w *watchdog) filesInMemory() (bytes int64) {
	for _, dir := range w.tmp {
		var tmp unix.Statfs_t
		if unix.Statfs(dir, &tmp) == nil && tmp.Type == unix.TMPFS_MAGIC {
			bytes += w.limits.tmpUse(&tmp)
		}
	}
	return bytes
}

// inspect names a limit that the step has passed, or returns "". What cannot be read has just ended, and counts as nothing.
//
// A step seldom grows by more than the machine has, which is cheap to know. So it is measured
// when that could take it halfway to a limit, and now and then, since others may have shrunk.
func (w *watchdog) inspect() string {
	now, limits := w.machine.sample(), w.limits
	w.least = usage{min(w.least.memory, now.memory), min(w.least.threads, now.threads), min(w.least.disk, now.disk)}
	near := now.memory == 0 || now.threads == 0 || // the machine does not tell
		2*(w.used.memory+now.memory-w.least.memory) >= limits.MemoryBytes || 2*(w.used.threads+now.threads-w.least.threads) >= int64(limits.Processes)
	// Past its limit a step must be seen before the kernel refuses it a fork, however costly the look.
	crowded := w.used.threads+now.threads-w.least.threads > int64(limits.Processes)
	if w.filesInMemory() >= limits.MemoryBytes {
		return limits.memory()
	}
	if !limits.cover(now) && (crowded || w.tasks.isDue(near, maxRest)) {
		w.least.memory, w.least.threads = now.memory, now.threads
		if reason := w.tasks.make(0, w.inspectTasks); reason != "" {
			return reason
		}
	}
	if !w.disk.isDue(2*(w.used.disk+now.disk-w.least.disk) >= limits.DiskBytes, calmFactor*limits.diskRest()) {
		return ""
	}
	return w.disk.make(limits.diskRest(), func() string {
		if w.used.disk, w.least.disk = limits.diskUse(w.upper)+w.deletedFiles()-w.given, now.disk; w.used.disk > limits.DiskBytes {
			return limits.disk()
		}
		return ""
	})
}

// A look is one kind of measuring, paced by what it costs.
type look struct{ last, next time.Time }

func (l *look) isDue(nearLimit bool, calmRest time.Duration) bool {
	return !time.Now().Before(l.next) && (nearLimit || time.Since(l.last) >= calmRest)
}

func (l *look) make(leastRest time.Duration, measure func() string) string {
	l.last = time.Now()
	reason := measure()
	took := time.Since(l.last)
	l.next = time.Now().Add(max(min(took*restFactor, maxRest), 4*took, leastRest))
	return reason
}

// processes lists the step's directories in its /proc.
func (w *watchdog) processes() (dirs []string) {
	for _, pid := range processesIn(w.root) {
		dirs = append(dirs, livingThread(w.root+"/proc/"+strconv.Itoa(pid)))
	}
	return dirs
}

// livingThread returns a process's directory or, once its first thread has ended and that shows no memory or files, another thread's.
func livingThread(dir string) string {
	if _, err := os.Readlink(dir + "/cwd"); errors.Is(err, fs.ErrNotExist) {
		if threads, _ := os.ReadDir(dir + "/task"); len(threads) > 1 {
			other := slices.IndexFunc(threads, func(thread fs.DirEntry) bool { return thread.Name() != filepath.Base(dir) })
			return dir + "/task/" + threads[other].Name()
		}
	}
	return dir
}

// processesIn returns the ids by which a step with that root knows its processes.
func processesIn(root string) (pids []int) {
	entries, _ := os.ReadDir(root + "/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil && pid != 1 {
			pids = append(pids, pid)
		}
	}
	return pids
}

// deletedFiles returns the bytes of the files on the disk that the step holds open, and that have no name.
func (w *watchdog) deletedFiles() int64 {
	var build unix.Stat_t
	if unix.Stat(w.root+WorkingDirectory, &build) != nil {
		return 0
	}
	return openBytes(w.processes(), func(link string, file *unix.Stat_t) bool {
		return unix.Stat(link, file) == nil && file.Dev == build.Dev && file.Nlink == 0
	})
}

func (w *watchdog) inspectTasks() string {
	dirs := w.processes()
	var threads, private, shared int64
	for i := 0; i < len(dirs) && len(dirs) <= w.limits.Processes; i++ {
		status, _ := os.ReadFile(dirs[i] + "/status")
		threads += field(status, "Threads")
		private += field(status, "RssAnon") << 10
		shared += field(status, "RssShmem") << 10
	}
	if w.used.threads = max(int64(len(dirs)), threads); w.used.threads > int64(w.limits.Processes) {
		return w.limits.processes()
	}
	files := w.filesInMemory() + memfdBytes(dirs) + segmentBytes(w.init)
	w.used.memory = private + max(shared, files)
	// Shared memory may be those same files, mapped.
	over := func() bool { return private+max(shared, files) >= w.limits.MemoryBytes }
	if !over() {
		return ""
	}
	// Resident sizes count a page once for each fork that shares it. The exact figure is slower.
	private, shared = 0, 0
	for _, dir := range addressSpaces(w.init) {
		rollup, _ := os.ReadFile(dir + "/smaps_rollup")
		private += field(rollup, "Pss_Anon") << 10
		shared += field(rollup, "Pss_Shmem") << 10
	}
	if over() {
		return w.limits.memory()
	}
	return ""
}

// addressSpaces lists the supervisor's /proc directories of the processes under an init, but for those
// that use their parent's memory, as after vfork. The kernel shows all of that in both.
func addressSpaces(initPID int) (dirs []string) {
	const kcmpVM = 1
	own, _ := os.Readlink("/proc/" + strconv.Itoa(initPID) + "/ns/pid")
	for _, pid := range processesIn("") {
		dir := "/proc/" + strconv.Itoa(pid)
		if namespace, _ := os.Readlink(dir + "/ns/pid"); namespace != own || pid == initPID {
			continue
		}
		status, _ := os.ReadFile(dir + "/status")
		if order, _, errno := unix.Syscall(unix.SYS_KCMP, uintptr(pid), uintptr(field(status, "PPid")), kcmpVM); errno != 0 || order != 0 {
			dirs = append(dirs, livingThread(dir))
		}
	}
	return dirs
}

// field returns the number on a line such as "RssAnon:  12 kB", or 0.
func field(text []byte, name string) int64 {
	_, rest, _ := bytes.Cut(text, []byte("\n"+name+":"))
	for word := range bytes.FieldsSeq(rest) {
		number, _ := strconv.ParseInt(string(word), 10, 64)
		return number
	}
	return 0
}

// diskUse returns the bytes that some trees take. A file that is longer than the limit counts in full, even if it is sparse.
func (l Limits) diskUse(paths ...string) (total int64) {
	counted := map[uint64]bool{} // the inodes with several names
	measure := walker{visit: func(_ int, _ string, stat *unix.Stat_t) error {
		if counted[stat.Ino] {
			return nil
		}
		if total += max(stat.Blocks*512, leastFileBytes); stat.Size > l.DiskBytes {
			total += min(stat.Size, 2*l.DiskBytes)
		}
		if stat.Mode&unix.S_IFMT != unix.S_IFDIR && stat.Nlink > 1 {
			counted[stat.Ino] = true
		}
		return nil
	}}
	for _, path := range paths {
		_ = measure.walk(path) // what the step has just moved is met at the next look
	}
	return total
}
