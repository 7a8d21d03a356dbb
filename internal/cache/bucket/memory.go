package bucket

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/quarrylabs/quarry/internal/content"
)

const (
	// memoryTime bounds how long an object that someone deleted may still be vouched for.
	memoryTime = time.Minute
	// maxRemembered bounds each of memory's parts.
	maxRemembered = 1 << 20
)

// memory spares the bucket the same question from every client of a storm. All of it may be lost.
type memory struct {
	seen  *otter.Cache[content.Digest, sighting]
	marks *otter.Cache[content.Stamp, bool] // lately seen in the bucket

	losses atomic.Uint64

	mu sync.Mutex // also makes each change of seen atomic
	// unsaved marks are not yet in the bucket.
	unsaved map[content.Stamp]bool
	// suspects failed a read. They count only once they are read back whole, or written again.
	suspects map[object]bool
	// vouched has the objects of the latest generations that builds may rely on without asking again. See scrub.go.
	// One whose loss has been counted is false.
	vouched map[object]bool
	// readings has the large objects that are being read back.
	readings map[readingName]*reading
}

// A sighting is the latest generation in which a blob was lately seen.
type sighting struct {
	generation generation
	size       int64
	whole      bool // every byte was written or read back
}

// remember starts afresh when the map is full.
func remember[K comparable, V any](in *map[K]V, key K, value V) {
	if *in == nil || len(*in) >= maxRemembered {
		*in = map[K]V{}
	}
	(*in)[key] = value
}

func newRecent[K comparable, V any]() *otter.Cache[K, V] {
	return otter.Must(&otter.Options[K, V]{MaximumSize: maxRemembered, ExpiryCalculator: otter.ExpiryWriting[K, V](memoryTime)})
}

// saw notes a blob's size, or with -1 that the object is not there. whole says that every byte is known to be good.
func (m *memory) saw(o object, size int64, whole bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if whole || size < 0 {
		delete(m.suspects, o)
	}
	if size < 0 {
		m.lose(o)
		return
	}
	remember(&m.vouched, o, true)
	last, ok := m.seen.GetIfPresent(o.digest)
	if !ok || last.generation.cluster != o.cluster || last.generation.period < o.period ||
		last.generation == o.generation && (whole || !last.whole || last.size != size) {
		m.seen.Set(o.digest, sighting{o.generation, size, whole})
	}
}

func (m *memory) lose(o object) {
	if last, _ := m.seen.GetIfPresent(o.digest); last.generation == o.generation {
		m.seen.Invalidate(o.digest)
	}
}

// suspect reports whether the suspicion is new.
func (m *memory) suspect(o object) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.lose(o)
	m.losses.Add(1)
	defer remember(&m.suspects, o, true)
	return !m.suspects[o]
}

func (m *memory) isSuspect(o object) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.suspects[o]
}

func (m *memory) recallMark(tree content.Stamp) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	saved, _ := m.marks.GetIfPresent(tree)
	return saved || m.unsaved[tree]
}

func (m *memory) sawMark(tree content.Stamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.marks.Set(tree, true)
	delete(m.unsaved, tree)
}

// Mark implements storage.Store. Run saves the marks a moment later.
func (m *memory) Mark(trees []content.Stamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, tree := range trees {
		if saved, _ := m.marks.GetIfPresent(tree); !saved {
			remember(&m.unsaved, tree, true)
		}
	}
}

func (m *memory) unsavedMarks() []content.Stamp {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Collect(maps.Keys(m.unsaved))
}

// DamagedCount implements storage.Store.
func (m *memory) DamagedCount() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.suspects)
}

// Losses implements storage.Store. A gateway cannot tell a blob that was deleted from one that never was, so it counts every miss.
func (m *memory) Losses() uint64 { return m.losses.Load() }

// dismiss drops the suspects of a generation that has been collected.
func (m *memory) dismiss(g generation) {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.suspects, func(o object, _ bool) bool { return o.generation == g })
}
