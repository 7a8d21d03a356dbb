package kernel

import (
	"errors"
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"
)

// A Task stands in for a goroutine. It is a coroutine that runs only within an event of its process.
type Task struct {
	*Process
	resume func() (struct{}, bool)
	yield  func(struct{}) bool
	stop   func()
	woken  bool
}

var errStopped = errors.New("the task was stopped")

// Go starts a task.
func (p *Process) Go(body func(*Task)) *Task {
	t := &Task{Process: p}
	t.resume, t.stop = iter.Pull(func(yield func(struct{}) bool) {
		defer func() {
			t.forget()
			if cause := recover(); cause != nil && cause != any(errStopped) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack())) // the event loop's stack would not show the place
			}
		}()
		t.yield = yield
		body(t)
	})
	p.tasks = append(p.tasks, t)
	t.Wake()
	return t
}

func (t *Task) forget() {
	t.tasks = slices.DeleteFunc(t.tasks, func(other *Task) bool { return other == t })
}

// Stop unwinds the task from where it waits, which stands in for a cancelled context. A task may not stop itself.
func (t *Task) Stop() {
	t.stop()
	t.forget()
}

// Wake has the task look at what it waits for.
func (t *Task) Wake() {
	if !t.woken {
		t.woken = true
		t.After(0, func() {
			t.woken = false
			t.resume()
		})
	}
}

// WaitFor returns once condition is true. Whoever makes it so must call Wake.
func (t *Task) WaitFor(condition func() bool) {
	for !condition() {
		if !t.yield(struct{}{}) {
			panic(errStopped)
		}
	}
}

// Sleep lets time pass.
func (t *Task) Sleep(duration time.Duration) {
	over := false
	t.After(duration, func() {
		over = true
		t.resume()
	})
	t.WaitFor(func() bool { return over })
}
