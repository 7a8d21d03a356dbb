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
	// refusals counts the call's requests that have been refused since the last Note.
	refusals atomic.Int64
	next     atomic.Pointer[Progress] // see Forward
}

// fewRefusals in a row happen to a request that will succeed.
const fewRefusals = 3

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
		p.refusals.Store(0)
		p.NoteBytes()
	}
}

// NoteBytes says that bytes of a request, or of its answer, have moved. One that is refused over and over gets no further by that.
func (p *Progress) NoteBytes() {
	if p != nil && p.refusals.Load() < fewRefusals {
		p.last.Store(int64(time.Since(p.began)))
		p.next.Load().NoteBytes()
	}
}

// Forward makes the call's progress count for another call too, which has taken over its work.
func (p *Progress) Forward(to *Progress) { p.next.Store(to) }

// NoteRefusal says that one of the call's requests must be repeated.
func (p *Progress) NoteRefusal() {
	if p != nil {
		p.refusals.Add(1)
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
