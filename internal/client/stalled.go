package client

import (
	"context"
	"time"
)

// pipeGrace is how long an interrupted command waits for the reader of a pipe.
const pipeGrace = 2 * time.Second

// A Grace bounds the time that calls on a pipe take in all, once their context has ended. Its zero value is ready.
type Grace struct{ used time.Duration }

// Do returns what call does, or else abandons it. The kernel offers no deadline on a descriptor that others share.
func (g *Grace) Do(ctx context.Context, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
	}
	defer func(began time.Time) { g.used += time.Since(began) }(time.Now())
	select {
	case err := <-done:
		return err
	case <-time.After(pipeGrace - g.used):
		return ctx.Err()
	}
}
