package cli

import (
	"context"
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestAnInterruptOutlastsAnyReaderOfEvents(t *testing.T) {
	t.Parallel()
	pipe := t.TempDir() + "/pipe"
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	expect := func(what string, want error, call func(*watcher) error) {
		done := make(chan error, 1)
		go func() { done <- call(&watcher{eventsFile: pipe}) }()
		select {
		case err := <-done:
			if !errors.Is(err, want) {
				t.Errorf("%s: got %v", what, err)
			}
		case <-time.After(time.Minute):
			t.Fatalf("%s holds up the command", what)
		}
	}
	expect("no reader", errInterrupted, func(w *watcher) error { return w.openEvents(ctx) })
	reader, err := os.OpenFile(pipe, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	expect("a stalled reader", context.Canceled, func(w *watcher) error {
		if err := w.openEvents(t.Context()); err != nil {
			return err
		}
		w.listener(ctx, nil, "build")
		w.events.write(eventJSON{Name: strings.Repeat("a", 4<<20)})
		return w.events.close()
	})
}
