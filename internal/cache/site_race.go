package cache

// A site's cache that is slow to answer may be at fault, or may be filling itself over a narrow link that its readers
// share. In that case each read from the cache nodes takes from the same link, and one of many wins by chance. So one
// read at a time tries them, and the site is passed only if they would have served all the waiting reads much sooner.

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// sitePatience is how long a read waits for a site's cache before it may try the cache nodes too.
	sitePatience = time.Second
	// siteGlance is how often it then looks for its turn.
	siteGlance = 50 * time.Millisecond
	// trialRest is the pause after a trial, as a multiple of the time that it took.
	trialRest = 3
	// siteLead is how many times quicker the cache nodes must be.
	siteLead = 2
)

// A siteRead is one read, and its two ways.
type siteRead struct {
	bytes     int64
	fromSite  func(context.Context) []outcome[[]byte]
	fromNodes func(context.Context) ([]outcome[[]byte], error)
}

// A siteRace chooses between those ways for all the reads of a client. Its zero value is ready.
type siteRace struct {
	waiting, served atomic.Int64 // bytes, at the site
	trying          atomic.Bool  // a trial is under way, or the pause after it
	passed          atomic.Pointer[passing]
}

// A passing is a time in which reads go to the cache nodes.
type passing struct {
	until  time.Time
	waited time.Duration // for the site. A read that takes the nodes much longer ends the passing
}

func (r *siteRace) passing() *passing {
	if p := r.passed.Load(); p != nil && time.Now().Before(p.until) {
		return p
	}
	return nil
}

// run returns the site's answer, or else that of the cache nodes.
func (r *siteRace) run(ctx context.Context, read siteRead) (_ []outcome[[]byte], passed bool) {
	if outcomes, ok := r.goPast(ctx, read); ok {
		return outcomes, true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.waiting.Add(read.bytes)
	defer r.waiting.Add(-read.bytes)
	began, served, answered := time.Now(), r.served.Load(), make(chan []outcome[[]byte], 1)
	go func() {
		answered <- read.fromSite(ctx)
		cancel()
	}()
	for wait := sitePatience; ; wait = siteGlance {
		select {
		case outcomes := <-answered:
			r.served.Add(read.bytes)
			return outcomes, false
		case <-time.After(wait):
		}
		if outcomes, ok := r.goPast(ctx, read); ok {
			return outcomes, true
		} else if outcomes, ok := r.try(ctx, read, began, served); ok {
			return outcomes, true
		}
	}
}

// goPast reads from the cache nodes during a passing.
func (r *siteRace) goPast(ctx context.Context, read siteRead) ([]outcome[[]byte], bool) {
	p := r.passing()
	if p == nil {
		return nil, false
	}
	brief, cancel := context.WithTimeout(ctx, siteLead*p.waited)
	defer cancel()
	outcomes, err := read.fromNodes(brief)
	if err != nil && ctx.Err() == nil {
		r.passed.CompareAndSwap(p, nil)
	}
	return outcomes, err == nil
}

// try gives the cache nodes as long as the site has had, if it is this read's turn. served is as of its beginning.
func (r *siteRace) try(ctx context.Context, read siteRead, began time.Time, served int64) ([]outcome[[]byte], bool) {
	if !r.trying.CompareAndSwap(false, true) {
		return nil, false
	}
	tried := time.Now()
	ctx, cancel := context.WithTimeout(ctx, tried.Sub(began))
	defer cancel()
	outcomes, err := read.fromNodes(ctx)
	took, waited := time.Since(tried), time.Since(began)
	time.AfterFunc(trialRest*took, func() { r.trying.Store(false) })
	asked := r.served.Load() - served + r.waiting.Load() // all that the site has had to do meanwhile
	if err == nil && siteLead*took.Seconds()*float64(asked) < waited.Seconds()*float64(read.bytes) {
		r.passed.Store(&passing{time.Now().Add(siteRest), waited})
		slog.Warn("reading past the site's cache for a while", "error", "the cache nodes answer sooner")
	}
	return outcomes, err == nil
}
