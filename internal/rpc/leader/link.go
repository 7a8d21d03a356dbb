// Package leader keeps a caller attached to whichever scheduler leads.
//
// A Link hears from every scheduler at once. So it learns of a new leader as
// soon as that one is elected, even while the old one is paused and its
// connection still looks healthy.
package leader

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cluster"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// rewatchPause is the longest wait before a scheduler that failed is asked again.
const rewatchPause = 250 * time.Millisecond

// A Link follows the leader of one cluster. It is safe for concurrent use.
type Link struct {
	conns    []*grpc.ClientConn
	stop     context.CancelFunc
	watchers sync.WaitGroup

	mu      sync.Mutex
	reports []report // one for each of conns
	view    view
}

// A report is the latest news of one scheduler: its standing, or why there is none.
type report struct {
	standing *wire.Standing
	err      error
}

// A view is what the reports add up to.
type view struct {
	reign       *reign        // nil while nobody is known to lead
	vacantSince time.Time     // when the last reign ended
	answered    bool          // some scheduler has answered, at some time
	refusal     error         // set if none has, and the credential is to blame
	lastErr     error         // the latest failure to reach one
	outdated    chan struct{} // closed when there is a newer view
}

// A reign is an unbroken time in which one scheduler is taken to lead.
type reign struct {
	conn *grpc.ClientConn
	term uint64
	over <-chan struct{}
	end  context.CancelFunc
}

// Follow starts to connect to the schedulers, and returns at once.
func Follow(credential trust.Credential, schedulers []cluster.Member) (*Link, error) {
	ctx, stop := context.WithCancel(context.Background())
	l := &Link{stop: stop, reports: make([]report, len(schedulers)), view: view{outdated: make(chan struct{})}}
	for _, member := range schedulers {
		conn, err := rpc.Dial(credential, member, trust.RoleScheduler)
		if err != nil {
			l.Close()
			return nil, fmt.Errorf("connect to %s: %w", member.Name, err)
		}
		l.conns = append(l.conns, conn)
	}
	for i := range l.conns {
		l.watchers.Go(func() { l.watch(ctx, i) })
	}
	return l, nil
}

// Conns returns a connection to each scheduler, in the order given to Follow.
func (l *Link) Conns() []*grpc.ClientConn { return l.conns }

// Close drops the connections.
func (l *Link) Close() {
	l.stop()
	for _, conn := range l.conns {
		go conn.Close() // gRPC waits seconds to take leave of a paused node
	}
	l.watchers.Wait()
}

func (l *Link) watch(ctx context.Context, i int) {
	conn := l.conns[i]
	for ctx.Err() == nil {
		stream, err := wire.NewSchedulerClient(conn).WatchLeader(ctx, &wire.WatchLeaderRequest{})
		for err == nil {
			var standing *wire.Standing
			if standing, err = stream.Recv(); err == nil {
				l.record(i, report{standing: standing})
			}
		}
		l.record(i, report{err: err})
		// In the other states the next call itself waits for the connection.
		if state := conn.GetState(); state == connectivity.TransientFailure || state == connectivity.Ready {
			pause, cancel := context.WithTimeout(ctx, rewatchPause)
			conn.WaitForStateChange(pause, state)
			cancel()
		}
	}
}

func (l *Link) record(i int, news report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.reports[i] = news
	if news.err != nil {
		l.view.lastErr = news.err
	} else {
		l.view.answered = true
	}
	l.view.refusal = l.refusal()
	l.crown()
	close(l.view.outdated)
	l.view.outdated = make(chan struct{})
}

// crown gives the reign to the claimant with the highest term.
func (l *Link) crown() {
	var conn *grpc.ClientConn
	var term uint64
	for i, r := range l.reports {
		if r.standing.GetLeading() && (conn == nil || r.standing.GetTerm() > term) {
			conn, term = l.conns[i], r.standing.GetTerm()
		}
	}
	if current := l.view.reign; current != nil {
		if current.conn == conn && current.term == term {
			return
		}
		current.end()
		l.view.reign, l.view.vacantSince = nil, time.Now()
	}
	if conn != nil {
		ctx, end := context.WithCancel(context.Background())
		l.view.reign = &reign{conn: conn, term: term, over: ctx.Done(), end: end}
	}
}

// refusal blames the credential only when a majority refuses it, or when
// nothing else answers: a single address may belong to a stranger by now.
func (l *Link) refusal() error {
	if l.view.answered {
		return nil
	}
	var refusal error
	refused, failed := 0, 0
	for _, r := range l.reports {
		if r.err != nil {
			failed++
			if rpc.IsRefusedCredential(r.err) || status.Code(r.err) == codes.PermissionDenied {
				refusal, refused = r.err, refused+1
			}
		}
	}
	if refusal == nil || (2*refused <= len(l.reports) && failed < len(l.reports)) {
		return nil
	}
	return explain(ErrRefused, refusal)
}

func (l *Link) look() view {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.view
}

// The ways in which a Link gives up.
var (
	ErrNoAnswer = errors.New("no scheduler answers")
	ErrNoLeader = errors.New("no scheduler leads")
	ErrRefused  = errors.New("the schedulers do not accept this credential")
)

func explain(verdict, cause error) error {
	if cause == nil {
		return verdict
	}
	return fmt.Errorf("%w (%s)", verdict, status.Convert(cause).Message())
}
