package checkout

import (
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
)

// A Progress collects the directories of a snapshot while they are hashed. It is safe for concurrent use.
type Progress struct {
	mu          sync.Mutex
	grown       sync.Cond
	directories []*content.Directory
	entries     int // of those
	isOver      bool
	wanted      int // by a caller of Take
}

func newProgress() *Progress {
	p := new(Progress)
	p.grown.L = &p.mu
	return p
}

func (p *Progress) add(directories []*content.Directory) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.directories = append(p.directories, directories...)
	for _, directory := range directories {
		p.entries += len(directory.Entries)
	}
	if p.entries >= p.wanted {
		p.grown.Signal()
	}
}

func (p *Progress) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isOver = true
	p.grown.Signal()
}

// Take waits for directories with so many entries in all, or for the end of the sealing. It returns each directory
// once, and none when there are no more. It serves one goroutine.
func (p *Progress) Take(entries int) []*content.Directory {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.wanted = entries; p.entries < entries && !p.isOver; {
		p.grown.Wait()
	}
	taken := p.directories
	p.directories, p.entries = nil, 0
	return taken
}
