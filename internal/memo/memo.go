// Package memo is a bounded table, keyed by digest, of values that can be
// worked out again. It is safe for concurrent use, and a hit takes no
// exclusive lock.
package memo

import (
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
)

const shardCount = 64

// A Table keeps two generations. A value that is not used while one generation
// fills is forgotten when the next does.
type Table[V any] struct {
	weigh           func(V) int64
	generationLimit int64 // for each shard
	shards          [shardCount]shard[V]
}

type shard[V any] struct {
	mu         sync.RWMutex
	young, old map[content.Digest]V
	weight     int64    // of young
	_          [16]byte // one cache line for each shard
}

// New returns a Table whose values weigh about limit at most.
func New[V any](limit int64, weigh func(V) int64) *Table[V] {
	return &Table[V]{weigh: weigh, generationLimit: limit / shardCount / 2}
}

// Get returns the value under key.
func (t *Table[V]) Get(key content.Digest) (V, bool) {
	s := &t.shards[key[0]%shardCount]
	s.mu.RLock()
	value, young := s.young[key]
	old := false
	if !young {
		value, old = s.old[key]
	}
	s.mu.RUnlock()
	if old {
		value = t.Add(key, value)
	}
	return value, young || old
}

// Add stores value unless key has one, and returns the one that stays, so that
// racing callers come to share it.
func (t *Table[V]) Add(key content.Digest, value V) V {
	s := &t.shards[key[0]%shardCount]
	s.mu.Lock()
	defer s.mu.Unlock()
	if present, ok := s.young[key]; ok {
		return present
	}
	if present, ok := s.old[key]; ok {
		value = present
	}
	t.store(s, key, value)
	return value
}

// Replace stores value whether or not key has one.
func (t *Table[V]) Replace(key content.Digest, value V) {
	s := &t.shards[key[0]%shardCount]
	s.mu.Lock()
	defer s.mu.Unlock()
	t.store(s, key, value)
}

func (t *Table[V]) store(s *shard[V], key content.Digest, value V) {
	if s.young == nil || s.weight >= t.generationLimit {
		s.young, s.old, s.weight = map[content.Digest]V{}, s.young, 0
	}
	s.young[key] = value
	s.weight += t.weigh(value)
}
