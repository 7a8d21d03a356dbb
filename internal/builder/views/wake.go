package views

// A link or a package reads hundreds of megabytes once. Left alone, the kernel would keep them all beside the packs'
// own pages, and in a virtual machine a page's first use can cost four times as much as serving it. While it does, the
// pages of large inputs are dropped a little behind their reader, and take its next reads. See journal/fresh-pages.md.
//
// No step can tell: a file's inode never changes, and the kernel reads a dropped page again.

import "sync"

const (
	leastDroppedBytes = 256 << 10 // of a file
	stretchBytes      = 4 << 20   // the most that is dropped at once
	wakeBytes         = 8 << 20   // how far behind
	// A file that has been served so many times over is worth its pages.
	droppedPasses = 4
)

// A wake is the stretches of files that were served last, oldest first.
type wake struct {
	mu        sync.Mutex
	stretches []stretch
	bytes     int64
	dropping  bool
}

type stretch struct {
	inode      uint64
	start, end int64
}

// follow notes that a part of an input is being served, after so many bytes of it before.
func (s *Server) follow(in *inode, offset, end, before int64) {
	size, start := in.node.Size, offset/stretchBytes*stretchBytes
	if size < leastDroppedBytes || in.node.Executable || before >= droppedPasses*size ||
		end < min(size, start+stretchBytes) || !s.pagesAreDear() {
		return
	}
	w := &s.wake
	w.mu.Lock()
	defer w.mu.Unlock()
	w.stretches, w.bytes = append(w.stretches, stretch{in.id, start, end}), w.bytes+end-start
	if w.bytes > wakeBytes && !w.dropping {
		w.dropping = true
		go s.drop() // it may have to wait for another read's answer
	}
}

func (s *Server) drop() {
	w := &s.wake
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.bytes > wakeBytes {
		old := w.stretches[0]
		w.stretches, w.bytes = w.stretches[1:], w.bytes-(old.end-old.start)
		w.mu.Unlock()
		s.kernel.InodeNotify(old.inode, old.start, old.end-old.start) // a failure costs only memory
		w.mu.Lock()
	}
	w.dropping = false
}
