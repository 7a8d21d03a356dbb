// Package failover keeps a caller attached to whichever scheduler leads.
//
// A Link hears from every scheduler at once. So it learns of a new leader as
// soon as that one is elected, even while the old one is paused and its
// connection still looks healthy. If it cannot hear the leader that the others
// follow, it takes a detour through one of them.
package failover

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// rewatchPause is the longest wait before a scheduler that failed is asked again.
const rewatchPause = 250 * time.Millisecond

// A scheduler that is short of descriptors is left alone for a rest, or up to twice that, which doubles each time.
const firstRest, longestRest = time.Second, 8 * time.Second

// For its first shortCall, a call cuts any rest short, since it may be a cancellation that has only seconds.
const shortCall = time.Second

// A Link follows the leader of one cluster. It is safe for concurrent use.
type Link struct {
	credential trust.Credential
	roster     *cluster.Roster
	watchers   sync.WaitGroup
	stop       context.CancelFunc // ends the reviews
	callees    []string
	asked      atomic.Pointer[time.Time] // when the last call began
	uninformed context.Context           // ends with the first word of a scheduler, or the wait for that
	inform     context.CancelFunc
	visit      atomic.Pointer[visit] // while a builder speaks to a cell that is not the leader's own

	mu       sync.Mutex
	closed   bool
	contacts []*contact // one for each of the roster's schedulers
	detours  []*contact
	view     view
	tell     func(problem string)
	told     map[string]bool
}

// A contact is the way to one scheduler.
type contact struct {
	name    string
	address string // of path
	conn    *grpc.ClientConn
	path    *rpc.Path // under conn; nil for a detour
	stop    context.CancelFunc
	retired atomic.Bool // it was dropped for another way, and not because the link was closed
	report
	flow flow

	direct, relay *contact // of a detour: what it stands in for, and whom it goes through
	wary          bool     // of a detour: the direct way had failed before

	// These count reviews.
	silent  int // since its last standing
	steady  int // for which it has answered
	sought  int // for which others have named it in vain
	doubted int // until its last failure is forgotten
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
	refusal     error         // set if the credential or the version is to blame
	lastErr     error         // the latest failure to reach one
	problems    []string      // why schedulers hold back, each after its name
	outdated    chan struct{} // closed when there is a newer view

	revoked trust.Revocations // of the callees
}

// A reign is an unbroken time in which one scheduler is taken to lead.
type reign struct {
	way  *contact
	term uint64
	over context.Context
	end  context.CancelFunc
}

// Follow is FollowRoster for a caller that cares only for the schedulers.
func Follow(credential trust.Credential, schedulers []cluster.Member) (*Link, error) {
	return FollowRoster(credential, cluster.NewRoster(cluster.Members{Schedulers: schedulers}))
}

// FollowRoster starts to connect to the roster's schedulers, and returns at once. It passes
// every list that they tell of to the roster, and then follows that list's schedulers.
// callees names any sites' caches that are called under Credential. Empty names are passed over.
func FollowRoster(credential trust.Credential, roster *cluster.Roster, callees ...string) (*Link, error) {
	ctx, stop := context.WithCancel(context.Background())
	l := &Link{credential: credential, roster: roster, stop: stop, view: view{outdated: make(chan struct{})}}
	l.callees = slices.DeleteFunc(callees, func(name string) bool { return name == "" })
	l.uninformed, l.inform = context.WithCancel(context.Background())
	l.watchers.Go(func() { l.keepReviewing(ctx) })
	l.mu.Lock()
	err := l.connect()
	l.mu.Unlock()
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
}

// connect makes the contacts those of the roster.
func (l *Link) connect() error {
	members := l.roster.Members()
	l.contacts = slices.DeleteFunc(l.contacts, func(c *contact) bool {
		member := members.Find(trust.RoleScheduler, c.name)
		gone := member == nil || member.Address != c.address
		if gone {
			c.drop()
		}
		return gone
	})
	for _, member := range members.Schedulers {
		// One that does not vote never leads, so it is spared a handshake with every client.
		if member.State == cluster.NonVoting || slices.ContainsFunc(l.contacts, func(c *contact) bool { return c.name == member.Name }) {
			continue
		}
		path, err := rpc.DialPath(l.credential, member, trust.RoleScheduler)
		if err != nil {
			return fmt.Errorf("connect to %s: %w", member.Name, err)
		}
		l.contacts = append(l.contacts, l.open(&contact{name: member.Name, address: member.Address, conn: path.ClientConn, path: path}))
	}
	return nil
}

// open starts to watch a scheduler.
func (l *Link) open(c *contact) *contact {
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	l.watchers.Go(func() { l.watch(ctx, c) })
	return c
}

func (c *contact) drop() {
	c.retired.Store(true)
	c.close()
}

func (c *contact) close() {
	c.stop()
	go c.conn.Close() // gRPC waits seconds to take leave of a paused node
}

// Roster returns the roster that the link keeps current.
func (l *Link) Roster() *cluster.Roster { return l.roster }

// directPath returns that to the leader, or to the host of a builder's cell; or nil if none is in use.
func (l *Link) directPath() *rpc.Path {
	if v := l.visit.Load(); v != nil {
		return v.path.Load()
	} else if reign := l.look().reign; reign != nil {
		return reign.way.path
	}
	return nil
}

// Backlog is that of the direct path to the leader, or to the host of a builder's cell. It is 0 if none is in use.
func (l *Link) Backlog() time.Duration {
	if path := l.directPath(); path != nil {
		return path.Backlog()
	}
	return 0
}

// RoundTrip is that of the same path, or 0.
func (l *Link) RoundTrip() time.Duration {
	if path := l.directPath(); path != nil {
		return path.RoundTrip()
	}
	return 0
}

// ResetIfStuck breaks that path if its Backlog is that long, unless the link at its far end is narrow.
func (l *Link) ResetIfStuck(backlog time.Duration) {
	if path := l.directPath(); path != nil && path.Backlog() >= backlog && !l.LeaderIsNarrow() {
		path.Reset()
	}
}

// LeaderIsNarrow reports whether the leader, or the host of a builder's cell, has said that heartbeats fill its link.
func (l *Link) LeaderIsNarrow() bool {
	if v := l.visit.Load(); v != nil {
		return v.narrow.Load()
	}
	return l.leaderIsNarrow()
}

func (l *Link) leaderIsNarrow() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.view.reign != nil && l.view.reign.way.standing.GetNarrow()
}

// AllAreNarrow reports whether some scheduler has said that of its own link, and none the opposite.
func (l *Link) AllAreNarrow() (all bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.contacts {
		if c.standing != nil && !c.standing.GetNarrow() {
			return false
		}
		all = all || c.standing != nil
	}
	return all
}

// Conns returns a connection to each scheduler, by name.
func (l *Link) Conns() map[string]*grpc.ClientConn {
	l.mu.Lock()
	defer l.mu.Unlock()
	conns := map[string]*grpc.ClientConn{}
	for _, c := range l.contacts {
		conns[c.name] = c.conn
	}
	return conns
}

// Close drops the connections.
func (l *Link) Close() {
	l.mu.Lock()
	l.closed = true
	l.stop()
	for _, c := range l.ways() {
		c.close()
	}
	l.mu.Unlock()
	l.watchers.Wait()
}

func (l *Link) watch(ctx context.Context, c *contact) {
	conn, rest := c.conn, firstRest
	for ctx.Err() == nil {
		request := &wire.WatchLeaderRequest{Relayed: c.relay != nil, Callees: l.callees}
		stream, err := wire.NewSchedulerClient(conn).WatchLeader(ctx, request)
		for err == nil {
			var standing *wire.Standing
			if standing, err = stream.Recv(); err == nil {
				l.roster.Hear(wire.ToMembers(standing.GetMembers()))
				l.record(c, report{standing: standing})
			}
		}
		l.record(c, report{err: err})
		if rpc.IsCrowded(err) { // it closes the connection, which gRPC opens again only for a call
			l.stayAway(ctx, rest+rand.N(rest))
			rest = min(2*rest, longestRest)
		}
		// In the other states the next call itself waits for the connection.
		if state := conn.GetState(); state == connectivity.TransientFailure || state == connectivity.Ready {
			pause, cancel := context.WithTimeout(ctx, rewatchPause)
			conn.WaitForStateChange(pause, state)
			cancel()
		}
	}
}

// stayAway returns after a rest, or once there is a call that is too young to be a wait.
func (l *Link) stayAway(ctx context.Context, rest time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, rest)
	defer cancel()
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rewatchPause):
		}
		if asked := l.asked.Load(); asked != nil && time.Since(*asked) < shortCall {
			return
		}
	}
}

func (l *Link) record(c *contact, news report) {
	l.mu.Lock()
	defer l.mu.Unlock()
	repeated := news.standing != nil && proto.Equal(news.standing, c.standing) && c.answers()
	if c.report, c.silent = news, 0; repeated {
		return
	}
	if news.standing.GetMembers() != nil && !l.closed {
		if err := l.connect(); err != nil {
			l.view.lastErr = err
		}
	}
	if news.err != nil {
		l.view.lastErr = news.err
	} else {
		l.view.answered = true
	}
	l.noteWord(news)
	l.view.refusal, l.view.problems = l.refusal(), nil
	for _, c := range l.contacts {
		if problem := c.standing.GetProblem(); problem != "" {
			l.view.problems = append(l.view.problems, c.name+": "+problem)
		} else if rpc.IsCrowded(c.err) {
			l.view.problems = append(l.view.problems, c.name+": "+status.Convert(c.err).Message())
		}
	}
	l.crown()
	l.publish()
}

func (l *Link) publish() {
	close(l.view.outdated)
	l.view.outdated = make(chan struct{})
}

// crown gives the reign to the claimant with the highest term, and reports whether that is a change.
// Of the ways to it, it prefers one that answers, then the one in use, then the direct one.
func (l *Link) crown() bool {
	current := l.view.reign
	inUse := func(c *contact) bool { return current != nil && current.way == c }
	var way *contact
	for _, c := range l.ways() {
		switch {
		case !c.standing.GetLeading():
		case way == nil:
			way = c
		case c.standing.GetTerm() != way.standing.GetTerm():
			if c.standing.GetTerm() > way.standing.GetTerm() {
				way = c
			}
		case c.answers() && !way.answers(), c.answers() == way.answers() && inUse(c):
			way = c
		}
	}
	if current == nil && way == nil || inUse(way) && current.term == way.standing.GetTerm() {
		return false
	}
	if current != nil {
		current.end()
		l.view.reign, l.view.vacantSince = nil, time.Now()
	}
	if way != nil {
		ctx, end := context.WithCancel(context.Background())
		l.view.reign = &reign{way: way, term: way.standing.GetTerm(), over: ctx, end: end}
	}
	return true
}

// refusal blames the credential only when a majority refuses it, or when
// nothing else answers: a single address may belong to a stranger by now. Once one
// has answered, only the word of a scheduler that has proved itself counts.
func (l *Link) refusal() error {
	var refusal error
	refused, failed := 0, 0
	for _, r := range l.contacts {
		if r.err != nil {
			failed++
			if !l.view.answered && rpc.IsRefusedCredential(r.err) || status.Code(r.err) == codes.PermissionDenied {
				refusal, refused = r.err, refused+1
			}
		}
	}
	if refusal == nil || (2*refused <= len(l.contacts) && failed < len(l.contacts)) {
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
	ErrRefused  = errors.New("the schedulers do not accept this credential or version")
)

func explain(verdict, cause error) error {
	if cause == nil {
		return verdict
	}
	reason := status.Convert(cause).Message()
	// gRPC quotes why it could not connect.
	if quoted, err := strconv.Unquote(strings.TrimPrefix(reason, "connection error: desc = ")); err == nil {
		reason = strings.TrimPrefix(quoted, "transport: ")
	}
	return fmt.Errorf("%w (%s)", verdict, reason)
}
