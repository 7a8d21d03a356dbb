package leader

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Found is the ledger's record of a build. Without a record or an error, there is no such build.
type Found struct {
	Record *wire.Build
	Active *Build // nil once it has ended
	Err    error
}

// An Ending is what a client may be told of a build. Without a result or an error, there is no such build.
type Ending struct {
	Result *wire.BuildResult
	Err    error
}

type watcher struct {
	reply    func(Ending)
	onlyHits bool // see WatchHits
}

// Find looks for a build. That there is none is confirmed. That one has ended is not.
func (l *Leader) Find(id string, reply func(Found)) { l.find(id, false, reply) }

func (l *Leader) find(id string, confirmed bool, reply func(Found)) {
	if b := l.builds[id]; b != nil {
		reply(Found{Record: b.Record, Active: b})
		return
	}
	switch record, err := l.config.Ledger.Build(id); {
	case err != nil || record.GetResult() != nil:
		reply(Found{Record: record, Err: err})
	case record != nil: // applied a moment ago: the loop hears of that before it hears of any barrier
		l.host.Confirm(Led, func() { l.find(id, confirmed, reply) })
	case confirmed:
		reply(Found{})
	default:
		l.host.Confirm(Durable, func() { l.find(id, true, reply) })
	}
}

// Watch replies once a build has ended, unless stop is called first.
func (l *Leader) Watch(id string, reply func(Ending)) (stop func()) {
	return l.watch(id, &watcher{reply: reply})
}

// WatchHits is Watch that gives up, with an empty Ending, as soon as the build has wanted a step.
func (l *Leader) WatchHits(id string, reply func(Ending)) (stop func()) {
	return l.watch(id, &watcher{reply: reply, onlyHits: true})
}

// dismissHitWatchers follows a want, and a new watcher.
func (b *Build) dismissHitWatchers() {
	b.watchers = slices.DeleteFunc(b.watchers, func(w *watcher) bool {
		dismissed := w.onlyHits && b.Status.Wants > 0
		if dismissed {
			w.reply(Ending{})
		}
		return dismissed
	})
}

func (l *Leader) watch(id string, w *watcher) (stop func()) {
	var watched *Build
	l.Find(id, func(found Found) {
		if watched = found.Active; watched != nil {
			watched.watchers = append(watched.watchers, w)
			watched.dismissHitWatchers()
		} else if result := found.Record.GetResult(); result != nil {
			l.host.Confirm(Durable, func() { w.reply(Ending{Result: result}) })
		} else {
			w.reply(Ending{Err: found.Err})
		}
	})
	return func() {
		if watched != nil && watched.Record.GetResult() == nil {
			watched.watchers = slices.DeleteFunc(watched.watchers, func(other *watcher) bool { return other == w })
		}
	}
}

// Cancel ends a build that Find has found, unless it has ended.
func (l *Leader) Cancel(id, by string) {
	if b := l.builds[id]; b != nil {
		l.fail(b, step.Fail(step.Cancelled, "cancelled by %s", by))
	}
}
