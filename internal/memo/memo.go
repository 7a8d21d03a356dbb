// Package memo is a bounded table, keyed by digest, of values that can be
// worked out again. It is safe for concurrent use, and a hit takes no
// exclusive lock.
package memo

import (
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
)

const shardCount = 64

// A Table keeps two generations. A value that is not used while one generation
// fills is forgotten when the next does.
//
// A generation holds at least one value, so those that outweigh a shard's share
// are kept together: spread out, 128 of them would stay whatever they weigh.
type Table[V any] struct {
	weigh    func(V) int64
	shards   [shardCount]shard[V]
	heavy    shard[V]
	hasHeavy atomic.Bool // spares most tables' misses a lock that all would share
	linked   bool        // see NewLinked
}

type shard[V any] struct {
	mu         sync.RWMutex
	young, old map[content.Digest]V
	weight     int64 // of young
	limit      int64 // of a generation
	scan       *scan // only in the light shards of NewScanned. With it, a shard is one cache line
}

// A scan is what a shard needs in order to forget its old values one by one.
type scan struct {
	young, old    []content.Digest // the keys, in the order in which they came; some have moved on since
	fresh, unused int64            // the weights of the young values that are new, and of the old ones
}

// New returns a Table whose light values weigh about limit at most, and so do its
// heavy ones, though it keeps the last two of any weight.
func New[V any](limit int64, weigh func(V) int64) *Table[V] {
	t := &Table[V]{weigh: weigh}
	for i := range t.shards {
		t.shards[i].limit = limit / shardCount / 2
	}
	t.heavy.limit = limit / 2
	return t
}

// NewLinked is New for values that point to one another. A light one may keep a heavy one
// alive, so the light ones begin a generation whenever the heavy ones do.
func NewLinked[V any](limit int64, weigh func(V) int64) *Table[V] {
	t := New(limit, weigh)
	t.linked = true
	return t
}

// NewScanned is New for values that are used again and again, all in turn. Were they to weigh over half of the limit,
// a generation would end in the midst of each pass, and take along those that the pass was about to use. Here only new
// values fill a generation, and beyond that no more is forgotten than the limit calls for. Each value costs a key more.
func NewScanned[V any](limit int64, weigh func(V) int64) *Table[V] {
	t := New(limit, weigh)
	for i := range t.shards {
		t.shards[i].scan = new(scan)
	}
	return t
}

// Get returns the value under key.
func (t *Table[V]) Get(key content.Digest) (V, bool) {
	value, young, found := t.shards[key[0]%shardCount].get(key)
	if !found && t.hasHeavy.Load() {
		value, young, found = t.heavy.get(key)
	}
	if found && !young {
		value = t.Add(key, value)
	}
	return value, found
}

// Add stores value unless key has one of its kind, light or heavy, and returns the
// one that stays, so that racing callers come to share it.
func (t *Table[V]) Add(key content.Digest, value V) V {
	s, weight := t.place(key, value)
	s.mu.Lock()
	defer s.mu.Unlock()
	if present, ok := s.young[key]; ok {
		return present
	}
	if present, ok := s.old[key]; ok {
		value = present
	}
	t.store(s, key, value, weight)
	return value
}

// Replace stores value whether or not key has one.
func (t *Table[V]) Replace(key content.Digest, value V) {
	s, weight := t.place(key, value)
	if s == &t.heavy {
		t.shards[key[0]%shardCount].forget(key) // Get looks there first
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.store(s, key, value, weight)
}

// Clear forgets all values.
func (t *Table[V]) Clear() {
	for i := range t.shards {
		t.shards[i].clear()
	}
	t.heavy.clear()
}

func (t *Table[V]) place(key content.Digest, value V) (s *shard[V], weight int64) {
	if s, weight = &t.shards[key[0]%shardCount], t.weigh(value); weight > s.limit {
		s = &t.heavy
		t.hasHeavy.Store(true)
	}
	return s, weight
}

func (s *shard[V]) get(key content.Digest) (value V, young, found bool) {
	s.mu.RLock()
	if value, young = s.young[key]; !young {
		value, found = s.old[key]
	}
	s.mu.RUnlock()
	return value, young, young || found
}

func (s *shard[V]) forget(key content.Digest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.young, key)
	delete(s.old, key)
}

func (s *shard[V]) clear() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.young, s.old, s.weight = nil, nil, 0; s.scan != nil {
		*s.scan = scan{}
	}
}

// age begins a generation.
func (s *shard[V]) age() {
	if s.scan != nil {
		*s.scan = scan{old: s.scan.young, unused: s.weight}
	}
	s.young, s.old, s.weight = map[content.Digest]V{}, s.young, 0
}

// storeScanned is store for a shard with a scan.
func (t *Table[V]) storeScanned(s *shard[V], key content.Digest, value V, weight int64) {
	c := s.scan
	takeOld := func(key content.Digest) bool {
		taken, found := s.old[key]
		if delete(s.old, key); found {
			c.unused -= t.weigh(taken)
		}
		return found
	}
	if s.young == nil || c.fresh >= s.limit {
		s.age()
	}
	if replaced, again := s.young[key]; again {
		s.weight, c.fresh = s.weight-t.weigh(replaced), c.fresh+weight // which bounds the list of keys
		delete(s.young, key)
	} else if !takeOld(key) {
		c.fresh += weight
	}
	for s.weight+c.unused+weight > 2*s.limit && len(s.young)+len(s.old) > 0 {
		if len(s.old) == 0 {
			s.age()
		}
		last := len(c.old) - 1 // the next pass begins with the first
		takeOld(c.old[last])
		c.old = c.old[:last]
	}
	s.young[key], s.weight, c.young = value, s.weight+weight, append(c.young, key)
}

// store needs s locked. The heavy shard's lock comes before the others'.
func (t *Table[V]) store(s *shard[V], key content.Digest, value V, weight int64) {
	if s.scan != nil {
		t.storeScanned(s, key, value, weight)
		return
	}
	if s.young == nil || s.weight >= s.limit {
		if s.age(); t.linked && s == &t.heavy {
			for i := range t.shards {
				light := &t.shards[i]
				light.mu.Lock()
				light.age()
				light.mu.Unlock()
			}
		}
	}
	s.young[key] = value
	s.weight += weight
}

// Weight returns what the values that it keeps weigh together. It looks at each.
func (t *Table[V]) Weight() (weight int64) {
	for i := range t.shards {
		weight += t.shards[i].sum(t.weigh)
	}
	return weight + t.heavy.sum(t.weigh)
}

func (s *shard[V]) sum(weigh func(V) int64) (weight int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, generation := range [...]map[content.Digest]V{s.young, s.old} {
		for _, value := range generation {
			weight += weigh(value)
		}
	}
	return weight
}
