package builder

import (
	"context"
	"log/slog"
	"os"
	ossignal "os/signal"
	"syscall"
	"time"
)

const (
	// leavePoll is how often a leaving builder looks whether it may go. Nobody notices so short a delay.
	leavePoll = 20 * time.Millisecond
	// A leaving builder waits idleWait to be dismissed once it has no work, and orphanWait for a leader while it has some.
	idleWait   = 2 * time.Second
	orphanWait = 60 * time.Second
	// farewell is how long one that must stop now waits for the leader to take its steps back.
	farewell = time.Second
)

// ListenForNotice turns signals into Run's arguments. SIGUSR1 and SIGTERM end notice. The grace after SIGTERM ends stop,
// and so does a second one, or SIGINT. interrupted must end at the first of those two.
func ListenForNotice(interrupted context.Context, grace time.Duration) (stop, notice context.Context) {
	signals := make(chan os.Signal, 3)
	ossignal.Notify(signals, syscall.SIGUSR1, syscall.SIGTERM, os.Interrupt)
	if interrupted.Err() != nil {
		return interrupted, interrupted
	}
	stop, stopNow := context.WithCancel(context.WithoutCancel(interrupted))
	notice, giveNotice := context.WithCancel(stop)
	go func() {
		for terminated := false; ; giveNotice() {
			switch received := <-signals; {
			case received == syscall.SIGUSR1:
			case received == syscall.SIGTERM && !terminated:
				terminated = true
				time.AfterFunc(grace, stopNow)
			default:
				stopNow()
			}
		}
	}()
	return stop, notice
}

// awaitDismissal returns when the process may end. From notice on it takes no new steps, and at stop it hands back the rest.
func (b *builder) awaitDismissal(stop, notice <-chan struct{}) {
	var polls, deadline <-chan time.Time
	var idle, orphaned time.Duration // counted in polls, so that a pause adds nothing
	for {
		select {
		case <-notice:
			slog.Info("taking no new steps, and leaving when the others have ended")
			b.update(b.table.Leave)
			notice, polls = nil, time.Tick(leavePoll)
		case <-stop:
			b.update(func() { b.apply(b.table.Quit()) })
			stop, polls, deadline = nil, time.Tick(leavePoll), time.After(farewell)
		case <-polls:
			b.update(func() {
				if idle += leavePoll; !b.table.Empty() {
					idle = 0
				}
			})
			if orphaned += leavePoll; b.attending.Load() {
				orphaned = 0
			}
			if idle >= idleWait || orphaned >= orphanWait || orphaned > 0 && stop == nil {
				slog.Info("leaving without a word from the leader")
				return
			}
		case <-b.dismissed:
			slog.Info("dismissed by the leader")
			return
		case <-deadline:
			return
		}
	}
}
