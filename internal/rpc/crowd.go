package rpc

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/beat"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A node divides its limit on open files into eighths. Beyond waitingEighths it sends away users who only wait.
// Beyond builderEighths it takes no more builders, and beyond callerEighths nobody, so that the rest is its own.
const waitingEighths, builderEighths, callerEighths = 5, 6, 7

const (
	sweepInterval = 250 * time.Millisecond
	// A connection only waits if it has moved under idleBytes in each of the last idleSweeps.
	idleBytes, idleSweeps = 2 << 10, 2
	// After shutSweeps without room for a caller, a node is Shut.
	shutSweeps = 20
	// Descriptors are not counted while the limit is above ampleFiles, and eight for each connection.
	ampleFiles = 4096
)

// waits are the calls that may last for hours, and that their callers repeat on a new connection.
var waits = []string{
	wire.Scheduler_WatchLeader_FullMethodName, wire.Scheduler_Watch_FullMethodName,
	wire.Insight_Log_FullMethodName, wire.Relay_Tunnel_FullMethodName,
}

var errCrowded = status.Error(codes.ResourceExhausted,
	"it is near its limit on open files, so this command asks it only now and then")

// IsCrowded reports whether an error of WatchLeader means that the caller should stay away for some seconds.
func IsCrowded(err error) bool { return status.Code(err) == codes.ResourceExhausted }

// eighths returns that much of the limit on open files, which may change at any time.
func eighths(count int) int {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // it fails only for an unknown resource
	return int(min(limit.Cur, math.MaxInt32)) * count / 8
}

// isPast reports whether so many eighths were in use when a socket was accepted, since it got the lowest free number.
func (s *socket) isPast(count int) (past bool) {
	if s != nil {
		s.control(func(fd int) { past = fd >= eighths(count) })
	}
	return past
}

// openFiles returns 0 if it cannot tell.
func openFiles() int {
	entries, err := os.ReadDir("/proc/self/fd")
	if errors.Is(err, syscall.EMFILE) {
		return eighths(8)
	}
	return len(entries)
}

// CheckRoom refuses a connection that a node has just accepted, if that took a descriptor which it keeps for itself.
func CheckRoom(node string, accepted net.Conn) error {
	if socketOf(accepted).isPast(callerEighths) {
		return noRoom(node, trust.Identity{})
	}
	return nil
}

// HasRoom reports whether CheckRoom would pass a connection now.
func HasRoom() bool { return openFiles() < eighths(callerEighths) }

func noRoom(node string, peer trust.Identity) error {
	return noteRefusal(peer, fmt.Errorf("%s has no room for more connections: raise its limit of %d open files",
		node, eighths(8)))
}

// A crowd counts a gate's connections, which are swept for as long as there are any.
type crowd struct {
	mu       sync.Mutex
	size     int
	sweeping bool
	shut     atomic.Bool
}

// Shut reports whether the node has for seconds had no descriptor for another caller.
func (g *Gate) Shut() bool { return g.crowd.shut.Load() }

func (g *Gate) count(change int) {
	g.crowd.mu.Lock()
	defer g.crowd.mu.Unlock()
	if g.crowd.size += change; !g.crowd.sweeping {
		g.crowd.sweeping = true
		go g.keepSweeping()
	}
}

// toSweep returns the number of connections. If that is 0, the sweeping must end.
func (c *crowd) toSweep() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sweeping = c.size > 0
	return c.size
}

func (g *Gate) keepSweeping() {
	for full := 0; ; g.crowd.shut.Store(full >= shutSweeps) {
		time.Sleep(beat.Until(sweepInterval))
		size, open := g.crowd.toSweep(), 0
		if size == 0 {
			return
		}
		if eighths(8) <= ampleFiles+8*size {
			open = max(openFiles(), size)
		}
		if full++; open < eighths(callerEighths) {
			full = 0
		}
		if excess := open - eighths(waitingEighths); excess > 0 && g.sendAway(excess) > 0 {
			full = 0
		}
	}
}

// sendAway ends the newest of the users' connections that only wait, and returns how many.
func (g *Gate) sendAway(most int) int {
	var idle []*visitor
	for key := range g.visitors.Range {
		if v, _ := key.(*visitor); !v.grant.Role.IsNode() && v.onlyWaits() {
			idle = append(idle, v)
		}
	}
	slices.SortFunc(idle, func(a, b *visitor) int { return b.arrived.Compare(a.arrived) })
	idle = idle[:min(most, len(idle))]
	for _, v := range idle {
		_ = noRoom(g.self.Name, trust.Identity{}) // for the log
		v.dismiss()
		time.AfterFunc(sweepInterval/2, func() { _ = v.socket.Close() }) // once it has been told why
	}
	return len(idle)
}

// A stay is what a sweep needs to know of a visitor.
type stay struct {
	arrived time.Time
	welcome context.Context
	dismiss context.CancelFunc
	busy    atomic.Int32 // its calls that are not among the waits

	// These belong to the sweeps.
	moved uint64
	idle  int
}

func (s *stay) begin() {
	s.arrived = time.Now()
	s.welcome, s.dismiss = context.WithCancel(context.Background())
}

// onlyWaits also asks the kernel, since an answer is still on its way when its call has ended here.
func (v *visitor) onlyWaits() bool {
	quiet := v.busy.Load() == 0
	if s := socketOf(v.socket); s != nil {
		s.inspect(func(_ *socket, info *tcpInfo) {
			moved := info.Bytes_acked + info.Bytes_received
			quiet = quiet && moved < v.moved+idleBytes && info.Notsent_bytes == 0 && info.Unacked <= fewSegments
			v.moved = moved
		})
	}
	if v.idle++; !quiet {
		v.idle = 0
	}
	return v.idle >= idleSweeps
}

// serve runs a stream's handler.
func (s *stay) serve(server any, stream grpc.ServerStream, method string, handler grpc.StreamHandler) error {
	if !slices.Contains(waits, method) {
		s.busy.Add(1)
		defer s.busy.Add(-1)
	}
	if method != wire.Scheduler_WatchLeader_FullMethodName {
		return handler(server, stream)
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(s.welcome, cancel)()
	if err := handler(server, streamWithin{stream, ctx}); s.welcome.Err() == nil {
		return err
	}
	return errCrowded
}

type streamWithin struct {
	grpc.ServerStream
	ctx context.Context
}

func (s streamWithin) Context() context.Context { return s.ctx }
