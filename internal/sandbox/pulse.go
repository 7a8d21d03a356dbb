package sandbox

import (
	"math"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// A sound server answers sooner than this. That of a volume writes to the disk, and the kernel paces a writer with
// pauses of up to 200 ms.
const lateForViews, lateForVolume = 25 * time.Millisecond, 500 * time.Millisecond

// A pulse tells whether a FUSE server keeps up, by asking for statfs. The kernel never caches that, and both servers
// answer it only after the reads and writes that they have begun. Apart from outsideLulls, its methods are called only
// in a stallDetector's rounds.
type pulse struct {
	mount *os.File
	late  time.Duration
	last  *question // nil at first

	// The kernel numbers requests, also those that it withdraws. So while it numbers questions in a row, nobody else
	// asks for anything. That is a lull. Only the server of the views tells the numbers.
	taking   sync.Mutex // is held during a question, and comes before mutex
	mutex    sync.Mutex
	number   uint64       // of the last question, or zero
	lull     waits.Span   // the latest
	longOnes []waits.Span // before that, and long enough to hold a gap
}

type question struct {
	asked, answered waits.Instant // read the second only after done
	done            chan struct{}
}

// ask puts a new question, unless the last is still open.
func (p *pulse) ask() {
	if p.last != nil && !p.last.isAnswered() {
		return
	}
	q := &question{asked: waits.Now(), done: make(chan struct{})}
	p.last = q
	go func() {
		p.take()
		q.answered = waits.Now()
		close(q.done)
	}()
}

// take returns once the server has answered.
func (p *pulse) take() {
	const numberStep, mostLulls = 2, 1 << 12 // the first is the kernel's FUSE_REQ_ID_STEP
	p.taking.Lock()
	defer p.taking.Unlock()
	var answer unix.Statfs_t
	asked := waits.Now()
	raw, _ := p.mount.SyscallConn() // it fails only for nil
	// A server that has ended holds nobody up, and voids its runs by itself.
	_ = raw.Control(func(fd uintptr) { _ = unix.Fstatfs(int(fd), &answer) })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	inARow := p.number != 0 && answer.Files == p.number+numberStep
	if p.number = answer.Files; inARow {
		p.lull.To = asked
		return
	}
	if p.lull.Length() >= leastGap {
		p.longOnes = append(p.longOnes[max(len(p.longOnes)-mostLulls, 0):], p.lull)
	}
	p.lull = waits.Span{From: waits.Now()}
}

// outsideLulls returns the parts of some past spans in which anybody may have waited for the server.
func (p *pulse) outsideLulls(spans []waits.Span) []waits.Span {
	p.take()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return waits.Without(waits.Without(spans, p.longOnes...), waits.Span{From: p.lull.From, To: math.MaxInt64})
}

// isLate reports whether the last question has taken too long.
func (p *pulse) isLate() bool { return p.took() >= p.late }

// took returns for how long the last question has been open.
func (p *pulse) took() time.Duration {
	if p.last == nil {
		return 0
	}
	return p.last.span().Length()
}

func (q *question) isAnswered() bool {
	select {
	case <-q.done:
		return true
	default:
		return false
	}
}

// span returns the time for which it has been open.
func (q *question) span() waits.Span {
	if q.isAnswered() {
		return waits.Span{From: q.asked, To: q.answered}
	}
	return waits.Span{From: q.asked, To: waits.Now()}
}

// settle waits for the answer, for as long as that can matter.
func (q *question) settle() {
	select {
	case <-q.done:
	case <-time.After(waits.Limit - q.span().Length()):
	}
}
