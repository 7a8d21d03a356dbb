package intruders

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// signalFilter lets through what kill, sigqueue and tgkill send (the codes 0, -1 and -6), unless it is ignored (the result 1).
// Four signals only tell a process news. One that stops it counts, since that cuts a write short.
var signalFilter = fmt.Sprintf("(code == 0 || code == -1 || code == -6) && result != 1 && sig != %d && sig != %d && sig != %d && sig != %d",
	unix.SIGCHLD, unix.SIGCONT, unix.SIGURG, unix.SIGWINCH)

var wanted = [...]struct {
	path, filter string
	fields       []string
}{
	renamed:   {"task/task_rename", `newcomm ~ "` + namePrefix + `*"`, []string{"common_pid", "newcomm"}},
	forked:    {"sched/sched_process_fork", "", []string{"common_pid", "child_pid"}},
	signalled: {"signal/signal_generate", signalFilter, []string{"common_pid", "pid", "sig"}},
}

// A format tells a tracepoint's id, and where its records have the wanted fields.
type format struct {
	id      int
	offsets []int
}

// tracepoints has a ring for each processor, into which the kernel writes the events of the whole machine.
type tracepoints struct {
	formats     [len(wanted)]format
	rings       [][]byte
	descriptors []int
	record      []byte
}

const ringBytes, largestRecord = 128 << 10, 256

func openTracepoints() (*tracepoints, error) {
	t := new(tracepoints)
	err := t.readFormats()
	for cpu := 0; err == nil; cpu++ {
		if err = t.listen(cpu); errors.Is(err, unix.ENODEV) { // it is offline
			err = nil
		} else if errors.Is(err, unix.EINVAL) && len(t.rings) > 0 { // there are no more
			return t, nil
		}
	}
	for _, ring := range t.rings {
		_ = unix.Munmap(ring)
	}
	for _, fd := range t.descriptors {
		_ = unix.Close(fd)
	}
	return nil, err
}

func (t *tracepoints) readFormats() error {
	root := "/sys/kernel/tracing"
	if unix.Access(root+"/events", unix.X_OK) != nil { // a container has none, but its root can make one that nobody else sees
		mount, err := mountTracefs()
		if err != nil {
			return fmt.Errorf("neither read %s nor mount a tracefs: %w", root, err)
		}
		defer unix.Close(mount)
		root = "/proc/self/fd/" + strconv.Itoa(mount)
	}
	for kind, point := range wanted {
		text, err := os.ReadFile(root + "/events/" + point.path + "/format")
		number := func(pattern string) (n int) {
			if match := regexp.MustCompile(pattern).FindSubmatch(text); match != nil {
				n, _ = strconv.Atoi(string(match[1]))
			} else if err == nil {
				err = fmt.Errorf("the format of the tracepoint %s is unknown", point.path)
			}
			return n
		}
		f := &t.formats[kind]
		f.id = number(`\nID: (\d+)`)
		for _, field := range point.fields {
			f.offsets = append(f.offsets, number(`field:(?:int|pid_t|char) `+field+`(?:\[\w+\])?;\s+offset:(\d+)`))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func mountTracefs() (int, error) {
	fd, err := unix.Fsopen("tracefs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(fd)
	if err := unix.FsconfigCreate(fd); err != nil {
		return -1, err
	}
	return unix.Fsmount(fd, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY)
}

func (t *tracepoints) listen(cpu int) error {
	first := len(t.descriptors)
	for kind, point := range wanted {
		attributes := unix.PerfEventAttr{
			Type: unix.PERF_TYPE_TRACEPOINT, Config: uint64(t.formats[kind].id), Sample: 1, Sample_type: unix.PERF_SAMPLE_TIME | unix.PERF_SAMPLE_RAW,
			Bits: unix.PerfBitDisabled | unix.PerfBitUseClockID, Clockid: unix.CLOCK_MONOTONIC, Size: uint32(unsafe.Sizeof(unix.PerfEventAttr{})),
		}
		fd, err := unix.PerfEventOpen(&attributes, -1, cpu, -1, unix.PERF_FLAG_FD_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("perf_event_open", err)
		}
		if t.descriptors = append(t.descriptors, fd); fd != t.descriptors[first] {
			err = unix.IoctlSetInt(fd, unix.PERF_EVENT_IOC_SET_OUTPUT, t.descriptors[first])
		} else if ring, mapErr := unix.Mmap(fd, 0, os.Getpagesize()+ringBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); mapErr != nil {
			err = mapErr
		} else {
			t.rings = append(t.rings, ring)
		}
		if err == nil && point.filter != "" {
			filter := append([]byte(point.filter), 0)
			if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.PERF_EVENT_IOC_SET_FILTER, uintptr(unsafe.Pointer(&filter[0]))); errno != 0 {
				err = errno
			}
		}
		if err == nil {
			err = unix.IoctlSetInt(fd, unix.PERF_EVENT_IOC_ENABLE, 0)
		}
		if err != nil { // not wrapped, since the caller reads only what perf_event_open says of a processor
			return errors.New("listen to the tracepoint " + point.path + ": " + err.Error())
		}
	}
	return nil
}

// read leaves what happens meanwhile for the next time, since its cause may be in a ring that has been read already.
func (t *tracepoints) read(events []event) []event {
	now := Now()
	const timeAt, rawAt = 8, 20 // in a sample
	for _, ring := range t.rings {
		filled := t.consume(ring, func(sample []byte) bool {
			time := binary.NativeEndian.Uint64(sample[timeAt:])
			if time > now {
				return false
			}
			events = append(events, t.decode(sample[rawAt:], time))
			return true
		})
		if filled {
			events = append(events, event{kind: lost})
		}
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
	return events
}

// consume removes a ring's samples until take declines one. It reports whether the ring was full, if only meanwhile.
func (t *tracepoints) consume(ring []byte, take func(sample []byte) bool) (filled bool) {
	const sizeAt = 6 // in a record
	order := binary.NativeEndian
	page, data := (*unix.PerfEventMmapPage)(unsafe.Pointer(&ring[0])), ring[len(ring)-ringBytes:]
	tail, head := page.Data_tail, atomic.LoadUint64(&page.Data_head)
	oldTail := tail
	for ; tail < head; tail += uint64(len(t.record)) {
		rest := data[tail%ringBytes:] // records are aligned to 8 bytes, so no header wraps round
		size := int(order.Uint16(rest[sizeAt:]))
		t.record = append(append(t.record[:0], rest[:min(size, len(rest))]...), data[:max(size-len(rest), 0)]...)
		if order.Uint32(t.record) == unix.PERF_RECORD_SAMPLE && !take(t.record) {
			break
		}
	}
	atomic.StoreUint64(&page.Data_tail, tail)
	return atomic.LoadUint64(&page.Data_head)-oldTail > ringBytes-largestRecord
}

func (t *tracepoints) decode(raw []byte, time uint64) event {
	e := event{time: time}
	for t.formats[e.kind].id != int(binary.NativeEndian.Uint16(raw)) {
		e.kind++
	}
	offsets := t.formats[e.kind].offsets
	field := func(i int) int32 { return int32(binary.NativeEndian.Uint32(raw[offsets[i]:])) }
	switch e.thread = field(0); e.kind {
	case renamed:
		e.name = string(raw[offsets[1]:][:NameBytes])
	case forked:
		e.other = field(1)
	case signalled:
		e.other, e.signal = field(1), syscall.Signal(field(2))
	}
	return e
}
