package bucket

// Many builds may report the same outputs at once, and each must have them read after it has asked. So a question
// takes the outcome of any reading that began after it came, and of no other.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/cache/storage"
)

// readBacks has the latest pass at each object, for as long as an open question may take it.
type readBacks struct {
	mu        sync.Mutex
	questions uint64   // how many have come
	open      []uint64 // the numbers of those not yet answered, in order
	latest    map[passName]*pass
	swept     int // how many passes the last sweep left
}

type passName struct {
	object
	sure bool // it measures with sureLength
}

// A pass reads one object. Of a long one it takes only the size, since those share their bytes in a reading.
type pass struct {
	turn
	name  passName
	after uint64 // the questions that had come when it began

	ended bool // under the lock of readBacks. The rest is then final
	size  int64
	err   error
}

// answers reports whether a pass that has ended tells a question of the object, and not of its maker's trouble.
func (p *pass) answers(q *readBack) bool {
	return p.after >= q.number && (p.err == nil || errors.Is(p.err, storage.ErrUnread))
}

func (all *readBacks) count() uint64 {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.questions
}

// A readBack is one question.
type readBack struct {
	*readBacks
	store  *Store
	number uint64
}

func (s *Store) beginReadBack() *readBack {
	s.readBacks.mu.Lock()
	defer s.readBacks.mu.Unlock()
	s.readBacks.questions++
	s.readBacks.open = append(s.readBacks.open, s.readBacks.questions)
	return &readBack{readBacks: &s.readBacks, store: s, number: s.readBacks.questions}
}

func (q *readBack) end() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open = slices.DeleteFunc(q.open, func(number uint64) bool { return number == q.number })
	if len(q.open) == 0 {
		q.latest, q.swept = nil, 0
	} else if len(q.latest) > 2*q.swept { // so that sweeps cost no more than the passes did
		maps.DeleteFunc(q.latest, func(_ passName, p *pass) bool { return p.after < q.open[0] })
		q.swept = len(q.latest)
	}
}

// verify is Store.verify, with the work shared.
func (q *readBack) verify(ctx context.Context, o object, by measure, sure bool) (int64, error) {
	// A pass has its own progress, or questions that wait for each other would seem to get on while the bucket stalls.
	passing, progress := storage.WithProgress(ctx)
	progress.Forward(storage.ProgressOf(ctx))
	p, own := q.join(passing, passName{o, sure})
	for ; !own; p, own = q.join(passing, p.name) {
		if !p.await(ctx) {
			return q.store.verifyAfter(ctx, o, by, q.number)
		}
		if progress.Note(); p.answers(q) { // the wait is no stall of the next pass
			break
		}
	}
	if own {
		size, err := q.store.statedSize(passing, o, by)
		if size >= 0 && !isLong(size) {
			size, err = q.store.readWhole(passing, o, size, q.number)
		}
		q.mu.Lock()
		p.ended, p.size, p.err = true, size, err
		q.mu.Unlock()
		close(p.over)
	}
	if p.size >= 0 && isLong(p.size) {
		return q.store.readWhole(ctx, o, p.size, q.number)
	}
	return p.size, p.err
}

// join returns a pass that is under way or answers the question, or else a new one for the caller to make.
func (q *readBack) join(ctx context.Context, name passName) (p *pass, own bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if p = q.latest[name]; p != nil && (!p.ended || p.answers(q)) {
		return p, false
	}
	p = &pass{turn: newTurn(ctx), name: name, after: q.questions}
	remember(&q.latest, name, p)
	return p, true
}
