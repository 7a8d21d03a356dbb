package views

import (
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/quarrylabs/quarry/internal/localcache/trees"
	"github.com/quarrylabs/quarry/internal/sandbox/waits"
)

// reads counts some that are under way, and one more for as long as others may join them.
type reads struct {
	open atomic.Int64
	done chan struct{}
}

func newReads() *reads { return (&reads{done: make(chan struct{})}).begin() }

func (r *reads) begin() *reads {
	r.open.Add(1)
	return r
}

func (r *reads) end() {
	if r.open.Add(-1) == 0 {
		close(r.done)
	}
}

// StatFs of a view comes from an overlay that is being mounted, and so before any step. That of the mount's root is the
// supervisor's pulse, which must be as late as the reads before it. Once those are over, it is told its own number.
func (f fileSystem) StatFs(_ <-chan struct{}, in *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	f.exposed.Do(func() {
		if err := waits.Expose(int(f.device.Fd()), in); err != nil {
			slog.Error("the waits of steps cannot be seen", "error", err)
			_ = f.device.Close() // so no run counts
		}
	})
	*out = fuse.StatfsOut{Bsize: 4096, Frsize: 4096, NameLen: trees.MaxNameBytes}
	if in.NodeId == fuse.FUSE_ROOT_ID && f.awaitReads() {
		out.Files = in.Unique
	}
	return fuse.OK
}

// AwaitReads returns once the reads that the server has begun are over, or after waits.Limit.
func (v *View) AwaitReads() { v.server.awaitReads() }

// awaitReads gives up in time, since the supervisor cannot die meanwhile. The next pulse then waits for the same reads.
func (s *Server) awaitReads() (over bool) {
	s.mu.Lock()
	earlier, later := s.reads, newReads().begin()
	s.reads = later
	s.mu.Unlock()
	earlier.end()
	select {
	case <-earlier.done:
		later.end()
		return true
	case <-time.After(waits.Limit):
		go func() {
			<-earlier.done
			later.end()
		}()
		return false
	}
}
