package usage

import "github.com/quarrylabs/quarry/internal/wire"

const (
	// mostCounted runs are known to be counted: those of 40 s at 5,000 a second. Builds that share a run end together.
	mostCounted = 200_000
	// mostRemembered bounds the names, and the failed identities.
	mostRemembered = 20_000
)

// memory is what a leader remembers from one page to the next.
type memory struct {
	counted recent[struct{}]             // runs, by their numbers
	names   recent[knownStep]            // the steps that have been named, by their hashes
	failed  recent[*wire.FailedIdentity] // by key
}

type knownStep struct {
	route, name []byte
	hasFailed   bool
}

// learn remembers a step's name, and reports whether that step has failed, now or lately.
func (m *memory) learn(route, name []byte, failed bool) bool {
	hash := hashOf(route, name)
	known, _ := m.names.get(hash)
	m.names.put(hash, knownStep{route, name, known.hasFailed || failed}, mostRemembered)
	return known.hasFailed || failed
}

// recall takes a page of an earlier leader.
func (m *memory) recall(stored *wire.UsagePage) {
	for _, row := range stored.GetSteps() {
		m.learn(row.GetRoute(), row.GetName(), row.GetFailures() > 0)
	}
	for _, row := range stored.GetFailed() {
		m.learn(row.GetRoute(), row.GetName(), true)
		m.failed.put(row.GetKey(), row, mostRemembered)
	}
}

// recent holds the rows that were put last: at least the limit, and at most twice as many.
type recent[V any] struct{ young, old map[uint64]V }

func (r *recent[V]) get(key uint64) (V, bool) {
	if value, found := r.young[key]; found {
		return value, true
	}
	value, found := r.old[key]
	return value, found
}

func (r *recent[V]) put(key uint64, value V, limit int) {
	if r.young == nil || len(r.young) >= limit {
		r.young, r.old = map[uint64]V{}, r.young
	}
	r.young[key] = value
}

// isNew puts a key unless it is there.
func (r *recent[V]) isNew(key uint64, limit int) bool {
	value, found := r.get(key)
	if !found {
		r.put(key, value, limit)
	}
	return !found
}
