package disk

import (
	"sync"
	"time"
)

// hangAfter is far longer than a busy disk takes for one commit.
const hangAfter = 10 * time.Second

// writers counts the writes that wait for the disk.
type writers struct {
	mu    sync.Mutex
	count int
	moved time.Time // when one last ended, or the first of them began
}

func (w *writers) add(change int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.count == 0 || change < 0 {
		w.moved = time.Now()
	}
	w.count += change
}

func (w *writers) hang() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.count > 0 && time.Since(w.moved) > hangAfter
}
