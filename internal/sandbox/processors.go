package sandbox

import (
	"runtime"
	"sync"
)

// A jail needs a sixteenth of one of the supervisor's processors. A tracer needs one for itself and one for a shield,
// since one that had to win it back from the runtime after each wait would hold its step up.
const jailShare, wholeShare, tracerShare = 1, 16, 2 * 16

// processors raises GOMAXPROCS from 1 only at need, since threads that have little to do mostly wake each other.
type processors struct {
	mutex  sync.Mutex
	shares int
	// ballast is never touched, and so takes no memory. It makes collections rare, each of which stops every tracer.
	ballast []byte
}

func (p *processors) claim(shares int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.shares += shares; p.shares >= wholeShare*runtime.GOMAXPROCS(0) {
		runtime.GOMAXPROCS(2 * p.shares / wholeShare)
	}
	if size := min(16<<20*shares, 64<<20); size > len(p.ballast) {
		p.ballast = make([]byte, size)
	}
}
