// Package lookups has the kernel log the paths that steps look up, which costs a step no switch.
//
// A BPF program at the end of each system call writes to one ring for all steps. A call can go unlogged in two ways,
// and the kernel counts both: the ring is full, or the program is not run, as when it was preempted on that processor.
// See journal/logging-look-ups.md.
package lookups

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/cilium/ebpf/ringbuf"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/bpf"
)

const (
	// TakeInterval is how often Step.Take must be called. The ring then has room for about 3 million calls a second.
	TakeInterval = 100 * time.Millisecond
	ringBytes    = 32 << 20
	// linger is how long the program stays after the last step. Meanwhile it slows each call of the machine a little.
	linger = 3 * time.Second
)

// A Call is a system call that has returned.
type Call struct {
	Number    uint32
	Arguments [4]uint32 // their lower halves
	Path      []byte    // absolute, or nil if it or the working directory could not be read as the call found it
	Relative  bool      // Path begins with the working directory
}

// A Form says which of a call's arguments point to memory. They count from 1, and 0 is none.
type Form struct {
	Path int
	// Answer is the buffer that the call fills. It has AnswerBytes, or else as many as the argument AnswerSize says.
	Answer, AnswerSize, AnswerBytes int
}

// A Log serves the steps of one supervisor, which must be root.
type Log struct {
	layout     bpf.Layout
	supervisor uint32 // its PID namespace
	calls      map[uint32]Form

	mutex sync.Mutex
	tables
	program  *ebpf.Program
	reader   *ringbuf.Reader
	record   ringbuf.Record
	attached link.Link
	idle     *time.Timer
	users    int
	broken   bool
	queues   map[uint32]*[]byte // the records that each step has not taken, each after its length
}

// New takes the calls to log, by their numbers. It loads nothing yet.
func New(layout bpf.Layout, supervisor uint32, calls map[uint32]Form) *Log {
	_, _ = ebpf.PossibleCPU() // the library remembers that for load, when /sys is out of reach
	l := &Log{layout: layout, supervisor: supervisor, calls: calls, broken: len(calls) == 0}
	l.queues = map[uint32]*[]byte{}
	l.idle = time.AfterFunc(linger, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if l.users == 0 && l.attached != nil {
			_, l.attached = l.attached.Close(), nil // it only closes a descriptor
		}
	})
	return l
}

// Acquire reports whether the Log works. If so, Follow may be called until Release.
func (l *Log) Acquire() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.broken && l.attached == nil {
		l.check(l.attach())
	}
	if !l.broken {
		l.users++
	}
	return !l.broken
}

// Release follows an Acquire that succeeded.
func (l *Log) Release() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.users--; l.users == 0 {
		l.idle.Reset(linger)
	}
}

// check gives the Log up for good after an error.
func (l *Log) check(err error) {
	if err != nil && !l.broken {
		l.broken = true
		slog.Info("the kernel cannot log steps' look-ups, so observing them costs more", "reason", err)
	}
}

func (l *Log) attach() (err error) {
	if l.program == nil {
		if err := l.load(); err != nil {
			return err
		}
	}
	l.attached, err = link.AttachRawTracepoint(link.RawTracepointOptions{Name: "sys_exit", Program: l.program})
	return err
}

func (l *Log) load() (err error) {
	for table, spec := range map[**ebpf.Map]*ebpf.MapSpec{
		&l.steps:   {Type: ebpf.Hash, KeySize: 4, ValueSize: 4, MaxEntries: 1 << 14, Flags: unix.BPF_F_NO_PREALLOC},
		&l.scratch: {Type: ebpf.PerCPUArray, KeySize: 4, ValueSize: scratchBytes, MaxEntries: 1},
		&l.ring:    {Type: ebpf.RingBuf, MaxEntries: ringBytes},
	} {
		if *table, err = ebpf.NewMap(spec); err != nil {
			return err
		}
	}
	if l.reader, err = ringbuf.NewReader(l.ring); err != nil {
		return err
	}
	l.reader.SetDeadline(time.Unix(1, 0)) // so that it never waits
	l.program, err = bpf.Load(assemble(l.layout, l.supervisor, l.tables, l.calls))
	return err
}

// drain sorts all that is in the ring now.
func (l *Log) drain() {
	for left := l.reader.AvailableBytes(); left > 0 && !l.broken; {
		if err := l.reader.ReadInto(&l.record); errors.Is(err, os.ErrDeadlineExceeded) {
			continue // left over from the last time that the ring was empty
		} else if l.check(err); err != nil {
			return
		}
		record := l.record.RawSample
		left -= unix.BPF_RINGBUF_HDR_SZ + (len(record)+7)&^7
		if queue := l.queues[binary.NativeEndian.Uint32(record[stepAt:])]; queue != nil {
			*queue = append(binary.NativeEndian.AppendUint16(*queue, uint16(len(record))), record...)
		}
	}
}

// A Step is the log of one run.
type Step struct {
	log          *Log
	namespace    uint32
	queue, taken []byte
	path         []byte
	heard        bool
}

// Follow logs the calls of the processes of a PID namespace, but for its init.
func (l *Log) Follow(namespace uint32) *Step {
	s := &Step{log: l, namespace: namespace}
	err := l.steps.Put(namespace, uint32(0))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.check(err)
	l.queues[namespace] = &s.queue
	return s
}

// Take passes on the calls that have returned since the last time. Each is valid only meanwhile.
func (s *Step) Take(examine func(*Call)) {
	s.log.mutex.Lock()
	s.log.drain()
	s.taken, s.queue = s.queue, s.taken[:0]
	s.log.mutex.Unlock()
	var call Call
	for rest := s.taken; len(rest) > 0; {
		end := 2 + binary.NativeEndian.Uint16(rest)
		s.decode(rest[2:end], &call)
		examine(&call)
		rest, s.heard = rest[end:], true
	}
}

func (s *Step) decode(record []byte, call *Call) {
	*call = Call{Number: binary.NativeEndian.Uint32(record[numberAt:])}
	for i := range call.Arguments {
		call.Arguments[i] = binary.NativeEndian.Uint32(record[argumentsAt+4*i:])
	}
	if len(record) == textAt {
		return
	}
	call.Relative, s.path = record[textAt] != '/', s.path[:0]
	for names := record[textAt:]; len(names) > 0; {
		start := bytes.LastIndexByte(names[:len(names)-1], 0) + 1
		if call.Relative {
			s.path = append(s.path, '/')
		}
		s.path, names = append(s.path, names[start:len(names)-1]...), names[:start]
	}
	call.Path = s.path
}

// End follows the last Take, and reports whether every call was logged. If the step is known to have made one,
// that also proves that the program fits this kernel.
func (s *Step) End(madeOne bool) bool {
	l := s.log
	var lost uint32
	stats, err := l.program.Stats()
	if err = errors.Join(err, l.steps.LookupAndDelete(s.namespace, &lost)); err == nil && stats.RecursionMisses > 0 {
		err = errors.New("it preempts the program that does so") // and does not say whose calls it missed meanwhile
	} else if err == nil && madeOne && !s.heard && lost == 0 {
		err = errors.New("it told of no call")
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.check(err)
	delete(l.queues, s.namespace)
	return !l.broken && lost == 0
}
