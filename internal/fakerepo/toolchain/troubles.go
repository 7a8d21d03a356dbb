package toolchain

import (
	"errors"
	"syscall"
	"time"
)

// A fake step sleeps, so slow processors would not slow it, and its command and files are the same on all builders.
// What it does inherit from its builder is the kernel's timer slack. So a builder that is started with SlowSlack,
// in nanoseconds, plays one that is SlowFactor times slower. One with FailingSlack fails every test at once.
// See journal/hard-day.md.
const (
	SlowSlack    = 500_000
	SlowFactor   = 10
	FailingSlack = 50_001
)

// ErrFailing is what each test says on such a builder.
var ErrFailing = errors.New("this builder fails every test")

func timerSlack() uintptr {
	slack, _, _ := syscall.RawSyscall(syscall.SYS_PRCTL, syscall.PR_GET_TIMERSLACK, 0, 0)
	return slack
}

// flakeOneIn is rare enough that ten attempts all fail once in ten million steps.
const flakeOneIn = 5

var errFlake = errors.New("this test is flaky, and failed by chance")

// sleepOut returns when a step that began at start has lasted as long as it does on this builder. It does not use
// time.Sleep, which polls: the kernel lets a poll run late by up to 0.5% of its length, and that would count as added wait.
func sleepOut(start time.Time, duration time.Duration) {
	if timerSlack() == SlowSlack {
		duration *= SlowFactor
	}
	for time.Since(start) < duration {
		left := syscall.NsecToTimespec(max(duration-time.Since(start), 0).Nanoseconds())
		_ = syscall.Nanosleep(&left, nil) // a signal ends it early
	}
}

// hold keeps so many bytes resident, with the tool's own, until release is called.
func hold(bytes int) (release func(), err error) {
	const own = 2 << 20
	if bytes -= own; bytes <= 0 {
		return func() {}, nil
	}
	const flags = syscall.MAP_PRIVATE | syscall.MAP_ANONYMOUS | syscall.MAP_POPULATE
	memory, err := syscall.Mmap(-1, 0, bytes, syscall.PROT_READ|syscall.PROT_WRITE, flags)
	return func() { _ = syscall.Munmap(memory) }, err
}
