package dispatcher

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// A taskTable holds tasks by their keys. A new leader fills it with millions, nearly all of them first runs.
type taskTable struct {
	first   step.Table[*task]
	others  map[taskKey]*task
	fetches map[taskKey][]*task // by their keys without the URLs, oldest first
	serial  uint64              // of the latest
}

// Identity implements step.Identified.
func (t *task) Identity() *step.ID { return &t.id }

func (k taskKey) isFirst() bool { return k == taskKey{id: k.id} }

func (tt *taskTable) get(key taskKey) *task {
	if !key.isFirst() {
		return tt.others[key]
	}
	t, _ := tt.first.Get(key.id)
	return t
}

func (tt *taskTable) put(t *task) {
	tt.serial++
	t.serial = tt.serial
	if t.isFirst() {
		tt.first.Put(t)
	} else {
		tt.others[t.taskKey] = t
	}
	if key := t.withoutURLs(); t.urls != 0 {
		tt.fetches[key] = append(tt.fetches[key], t)
	}
}

func (tt *taskTable) remove(key taskKey) {
	if key.isFirst() {
		tt.first.Take(key.id)
	} else {
		delete(tt.others, key)
	}
	if key.urls == 0 {
		return
	}
	if left := slices.DeleteFunc(tt.rivals(key), func(t *task) bool { return t.urls == key.urls }); len(left) > 0 {
		tt.fetches[key.withoutURLs()] = left
	} else {
		delete(tt.fetches, key.withoutURLs())
	}
}

func (k taskKey) withoutURLs() taskKey {
	k.urls = 0
	return k
}

// rivals returns the fetches that have a key but for their URLs.
func (tt *taskTable) rivals(key taskKey) []*task { return tt.fetches[key.withoutURLs()] }
