package storage

import (
	"context"
	"sync/atomic"
	"time"
)

// A Progress says when a call last got further. Its caller waits for as long as it does. A nil one notes nothing.
type Progress struct {
	began time.Time
	last  atomic.Int64 // since began; -1 while the call waits for its caller
}

type progressKey struct{}

// WithProgress begins a call's Progress.
func WithProgress(ctx context.Context) (context.Context, *Progress) {
	p := &Progress{began: time.Now()}
	return context.WithValue(ctx, progressKey{}, p), p
}

// ProgressOf returns a call's Progress, or nil.
func ProgressOf(ctx context.Context) *Progress {
	p, _ := ctx.Value(progressKey{}).(*Progress)
	return p
}

// Note says that the call has got further.
func (p *Progress) Note() {
	if p != nil {
		p.last.Store(int64(time.Since(p.began)))
	}
}

// AwaitCaller says that, until the next Note, the call waits for bytes from its caller.
func (p *Progress) AwaitCaller() {
	if p != nil {
		p.last.Store(-1)
	}
}

// Stalled returns how long the call has got no further, by the node's fault.
func (p *Progress) Stalled() time.Duration {
	if last := p.last.Load(); last >= 0 {
		return time.Since(p.began) - time.Duration(last)
	}
	return 0
}
