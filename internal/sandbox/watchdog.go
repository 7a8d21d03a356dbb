package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// watchInterval is the time between looks at a step. A shorter step is never looked at.
	watchInterval = 100 * time.Millisecond
	// restFactor holds each kind of look to this fraction of one core, however large the step.
	restFactor = 200
	// A step that is far from its limits has its files counted every countRest, and its processes every maxRest.
	// So that is how late it can be caught if it grows while other steps shrink.
	countRest = time.Second
	maxRest   = 2 * time.Second
)

// A watchdog bounds one step from outside. It measures what no cgroup bounds for it.
type watchdog struct {
	limits        Limits
	machine       *machineUse
	stepsMemory   *stepsMemory
	setAside      int64
	expendable    bool
	peak, files   int64 // of memory: the most at any look, and what its files took at the last
	init          int
	cgroup        cgroup
	root          string
	space         *os.File // the jail's tmpfs or volume
	tmp           []string // where else it can keep files in memory
	onDisk        bool
	given         int64 // the room that its Space took at the start, which is not its doing
	counts, tasks look
	used          usage // by the step, at the last looks
	least         usage // by the machine, since then
}

func (s *supervisor) newWatchdog(c *jail, r *request) *watchdog {
	root, began := c.proc("root")+stepRoot, look{last: time.Now()}
	w := &watchdog{
		limits: r.limits(s.Limits), machine: &s.machine, stepsMemory: &s.stepsMemory, setAside: r.SetAside,
		init: c.pid, cgroup: c.cgroup, root: root, space: c.files, tmp: []string{root + "/tmp"}, onDisk: r.OnDisk,
		counts: began, tasks: began, least: s.machine.sample(), expendable: r.Expendable,
	}
	if slices.ContainsFunc(r.Places, func(p Place) bool { return holds(sharedMemory, p.Path) && p.Path != sharedMemory }) {
		w.tmp = append(w.tmp, c.proc("root")+sceneRoot+sharedMemory)
	}
	w.given = w.inSpace()
	return w
}

func passed(format string, limit int64) Exit {
	return Exit{Ending: LimitPassed, Reason: fmt.Sprintf(format, limit)}
}

func outOfMemory(format string, limit int64) Exit {
	exit := passed(format, limit>>20)
	exit.OutOfMemory = true
	return exit
}

func (l Limits) passedMemory() Exit    { return outOfMemory("%d MiB of memory", l.MemoryBytes) }
func (l Limits) passedProcesses() Exit { return passed("%d processes and threads", int64(l.Processes)) }

// PassedDisk returns the Exit of a step that took too much disk.
func (l Limits) PassedDisk() Exit { return passed("%d MiB of disk", l.DiskBytes>>20) }

// tmpfsUse returns the memory that a tmpfs takes, and zero for another file system.
func tmpfsUse(tmp *unix.Statfs_t) int64 {
	const bytesPerFile = 1024
	if tmp.Type != unix.TMPFS_MAGIC {
		return 0
	}
	return int64(tmp.Blocks-tmp.Bfree)*tmp.Bsize + int64(tmp.Files-tmp.Ffree)*bytesPerFile
}

// inSpace returns the room that the step has taken in its Space, with files that it has deleted and holds open.
func (w *watchdog) inSpace() int64 {
	const leastFileBytes = 4096 // on average, so that empty ones cannot use up a volume's inodes
	var space unix.Statfs_t
	if !w.onDisk { // raw for the reason in channel.go
		_, _, _ = unix.RawSyscall(unix.SYS_FSTATFS, uintptr(descriptorOf(w.space)), uintptr(unsafe.Pointer(&space)), 0)
		return max(tmpfsUse(&space)-w.given, 0)
	}
	_ = unix.Fstatfs(descriptorOf(w.space), &space) // or else the volume has ended
	used := max(int64(space.Blocks-space.Bfree)*space.Bsize, int64(space.Files-space.Ffree)*leastFileBytes)
	return max(used-w.given, 0)
}

func (w *watchdog) inTmp() (bytes int64) {
	for _, dir := range w.tmp {
		var tmp unix.Statfs_t
		if unix.Statfs(dir, &tmp) == nil {
			bytes += tmpfsUse(&tmp)
		}
	}
	return bytes
}

// inspect reports whether a running step has met a limit, and how it then ends.
// What cannot be read has just ended, and counts as nothing.
//
// A step seldom grows by more than the machine has, which is cheap to know. So it is measured
// when that could take it halfway to a limit, and now and then, since others may have shrunk.
func (w *watchdog) inspect() (Exit, bool) {
	now, limits := w.machine.sample(), w.limits
	w.least = usage{min(w.least.memory, now.memory), min(w.least.threads, now.threads)}
	var exit Exit
	files := w.files + now.memory - w.least.memory
	if w.counts.isDue(w.onDisk || now.memory == 0 || 2*files >= min(limits.MemoryBytes, limits.DiskBytes), countRest) {
		_ = unix.Kill(w.init, unix.SIGCONT) // a stopped init would never report
		exit = w.count(w.inTmp())
	}
	if exit.Ending == 0 {
		memory, threads := w.used.memory+now.memory-w.least.memory, w.used.threads+now.threads-w.least.threads
		near := now.memory == 0 || now.threads == 0 || // the machine does not tell
			2*memory >= limits.MemoryBytes || 2*threads >= int64(limits.Processes)
		bounded := w.cgroup != "" || limits.cover(now)
		near = near && !bounded || w.stepsMemory.passes(limits, now.memory-w.least.memory)
		// Past its limit a step must be seen before the kernel refuses it a fork, however costly the look.
		if threads > int64(limits.Processes) && !bounded || w.tasks.isDue(near, maxRest) {
			w.least.memory, w.least.threads = now.memory, now.threads
			exit = w.tasks.make(w.inspectTasks)
		}
	}
	return exit, exit.Ending != 0
}

// conclude is inspect for a step that has ended, and has left so much in /tmp and so many processes.
func (w *watchdog) conclude(tmp *unix.Statfs_t, leftovers int) (Exit, bool) {
	exit := w.count(tmpfsUse(tmp))
	if exit.Ending == 0 && leftovers >= w.limits.Processes {
		exit = w.limits.passedProcesses()
	}
	return exit, exit.Ending != 0
}

// count goes by what the kernel counts anyway.
func (w *watchdog) count(inTmp int64) Exit {
	inSpace := w.inSpace()
	if w.files, w.counts.last = inTmp, time.Now(); !w.onDisk {
		w.files += inSpace
	}
	exit, met := w.cgroup.verdict(w.limits)
	switch {
	case inSpace > w.limits.DiskBytes:
		return w.limits.PassedDisk()
	case exit.OutOfMemory || !met && w.files >= w.limits.MemoryBytes:
		return w.passedMemory()
	}
	return exit
}

func (w *watchdog) passedMemory() Exit {
	const realPart = 16
	exit := w.limits.passedMemory()
	exit.Outgrew = !w.onDisk && w.files >= w.limits.MemoryBytes/realPart
	return exit
}

// A look is one kind of measuring, paced by what it costs.
type look struct{ last, next time.Time }

func (l *look) isDue(nearLimit bool, calmRest time.Duration) bool {
	return !time.Now().Before(l.next) && (nearLimit || time.Since(l.last) >= calmRest)
}

func (l *look) make(measure func() Exit) Exit {
	l.last = time.Now()
	exit := measure()
	took := time.Since(l.last)
	l.next = time.Now().Add(max(min(took*restFactor, maxRest), 4*took))
	return exit
}

// processes lists the step's directories in its /proc.
func (w *watchdog) processes() (dirs []string) {
	for _, pid := range processesIn(w.root) {
		dirs = append(dirs, livingThread(w.root+"/proc/"+strconv.Itoa(pid)))
	}
	return dirs
}

// isSupervisor reports whether a process runs this very program, as a main process does up to its exec. Until then it
// has the supervisor's memory, and none of its own.
func isSupervisor(process string) bool {
	const own = "/proc/self/exe"
	name, _ := os.Readlink(process + "/exe")
	if ownName, _ := os.Readlink(own); name != ownName { // a look at another file might wait for its server
		return false
	}
	file, _ := os.Stat(process + "/exe") // or else it has ended
	ownFile, _ := os.Stat(own)
	return os.SameFile(file, ownFile)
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

func (w *watchdog) inspectTasks() Exit {
	if exit := w.count(w.inTmp()); exit.Ending != 0 {
		return exit
	} else if w.cgroup != "" {
		stat, _ := os.ReadFile(string(w.cgroup) + "/memory.stat") // or else its verdict tells
		return w.holds(counter(stat, "anon") + counter(stat, "shmem"))
	}
	dirs := w.processes()
	if len(dirs) == 1 && isSupervisor(dirs[0]) {
		return Exit{}
	}
	var threads, private, shared int64
	for i := 0; i < len(dirs) && len(dirs) <= w.limits.Processes; i++ {
		status, _ := os.ReadFile(dirs[i] + "/status")
		threads += field(status, "Threads")
		private += field(status, "RssAnon") << 10
		shared += field(status, "RssShmem") << 10
	}
	if w.used.threads = max(int64(len(dirs)), threads); w.used.threads > int64(w.limits.Processes) {
		return w.limits.passedProcesses()
	}
	files := w.files + memfdBytes(dirs) + segmentBytes(w.init)
	// Shared memory may be those same files, mapped.
	most := private + max(shared, files)
	if most < w.limits.MemoryBytes && !w.stepsMemory.passes(w.limits, most-w.used.memory) {
		return w.holds(most)
	}
	// Resident sizes count a page once for each fork that shares it. The exact figure is slower.
	private, shared = 0, 0
	for _, dir := range addressSpaces(w.init) {
		rollup, _ := os.ReadFile(dir + "/smaps_rollup")
		private += field(rollup, "Pss_Anon") << 10
		shared += field(rollup, "Pss_Shmem") << 10
	}
	return w.holds(private + max(shared, files))
}

// holds takes the memory that a look has found.
func (w *watchdog) holds(memory int64) Exit {
	w.used.memory, w.peak = memory, max(w.peak, memory)
	switch w.stepsMemory.note(w, memory); {
	case memory >= w.limits.MemoryBytes:
		return w.passedMemory()
	case w.stepsMemory.mustYield(w):
		return outOfMemory("memory, since the builder's steps may hold only %d MiB together", w.limits.TotalMemoryBytes)
	}
	return Exit{}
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
