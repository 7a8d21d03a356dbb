package leader

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// witnessWait is how long bad news waits for the cache nodes, whose absence may be that very news.
const witnessWait = 10 * time.Second

// Found is the ledger's record of a build. Without a record or an error, there is no such build.
type Found struct {
	Record *wire.Build
	Active *Build // nil once it has ended
	Err    error
}

// An Ending is what a client may be told of a build. Without a result or an error, there is no such build.
type Ending struct {
	Result  *wire.BuildResult
	Durable bool // false only of a failure, when the witnesses are out of reach
	Err     error
}

type watcher struct{ reply func(Ending) }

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
		l.confirmBadNews(func(bool) { l.find(id, true, reply) })
	}
}

// Watch replies once a build has ended, unless stop is called first.
func (l *Leader) Watch(id string, reply func(Ending)) (stop func()) {
	w := &watcher{reply}
	var watched *Build
	l.Find(id, func(found Found) {
		if watched = found.Active; watched != nil {
			watched.watchers = append(watched.watchers, w)
		} else if result := found.Record.GetResult(); result != nil {
			l.ConfirmResult(result, func(durable bool) { reply(Ending{Result: result, Durable: durable}) })
		} else {
			reply(Ending{Err: found.Err})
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

// ConfirmResult calls done once a client may be told a result, or that there is none yet.
func (l *Leader) ConfirmResult(result *wire.BuildResult, done func(durable bool)) {
	if result != nil && result.GetFailure() == nil {
		l.host.Confirm(Durable, func() { done(true) })
	} else {
		l.confirmBadNews(done)
	}
}

type badNews struct {
	since time.Duration
	done  func(durable bool) // nil once it is called
}

func (n *badNews) tell(durable bool) {
	if done := n.done; done != nil {
		n.done = nil
		done(durable)
	}
}

// confirmBadNews calls done once a client may be told of a failure or an absence.
func (l *Leader) confirmBadNews(done func(durable bool)) {
	news := &badNews{l.now, done}
	l.badNews = append(l.badNews, news)
	l.host.Confirm(Durable, func() { news.tell(true) })
}

func (l *Leader) hurryBadNews() {
	for ; len(l.badNews) > 0 && l.now-l.badNews[0].since >= witnessWait; l.badNews = l.badNews[1:] {
		if news := l.badNews[0]; news.done != nil {
			l.host.Confirm(Led, func() { news.tell(false) })
		}
	}
}
