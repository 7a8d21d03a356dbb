package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

// An outlook is immutable.
type outlook struct {
	*wire.ClusterOutlook
	roots      []content.Entry // the pinned directories, sorted by name
	asked      time.Time       // it was true at some time since
	outdated   chan struct{}   // closed when there is a later one
	epochEnded chan struct{}   // closed when a later one has another epoch
}

// next returns the outlook of a leader who was sent the version of o's lists.
func (o *outlook) next(answer *wire.ClusterOutlook, asked time.Time) *outlook {
	roots := wire.ToOutputs(answer.GetRoots())
	if answer.GetAmends() {
		revoked := map[string]uint64{}
		maps.Copy(revoked, o.GetRevocations())
		maps.Copy(revoked, answer.GetRevocations())
		roots, answer.Revocations = amended(o.roots, roots, answer.GetUnpinned()), revoked
	}
	return &outlook{ClusterOutlook: answer, roots: roots, asked: asked}
}

// amended takes lists that are sorted by name, and changes none.
func amended(roots, changed []content.Entry, unpinned [][]byte) []content.Entry {
	if len(changed) == 0 && len(unpinned) == 0 {
		return roots
	}
	roots = slices.DeleteFunc(slices.Clone(roots), func(root content.Entry) bool {
		_, gone := slices.BinarySearchFunc(unpinned, []byte(root.Name), bytes.Compare)
		return gone || content.Find(changed, root.Name) != nil
	})
	roots = append(roots, changed...)
	slices.SortFunc(roots, func(a, b content.Entry) int { return strings.Compare(a.Name, b.Name) })
	return roots
}

// A lookout keeps the latest outlook.
type lookout struct {
	latest atomic.Pointer[outlook]
	wanted chan struct{}
	// epoch rises before an outlook with another epoch is shown, and when this gateway sees a loss for itself.
	epoch  atomic.Uint64
	forget func() // is called when the cluster's epoch has ended
}

func newLookout() *lookout {
	l := &lookout{wanted: make(chan struct{}, 1), forget: func() {}}
	l.latest.Store(&outlook{outdated: make(chan struct{}), epochEnded: make(chan struct{})})
	return l
}

func (l *lookout) now() *outlook { return l.latest.Load() }

// since returns an outlook that was asked for after a moment.
func (l *lookout) since(ctx context.Context, moment time.Time) (*outlook, error) {
	o := l.now()
	for ; !o.asked.After(moment); o = l.now() {
		select {
		case l.wanted <- struct{}{}:
		default:
		}
		select {
		case <-o.outdated:
		case <-time.After(patience):
			return nil, failover.ErrNoLeader
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return o, nil
}

func (l *lookout) show(next *outlook) {
	next.outdated, next.epochEnded = make(chan struct{}), l.now().epochEnded
	if !bytes.Equal(next.GetEpoch(), l.now().GetEpoch()) {
		defer close(next.epochEnded)
		next.epochEnded = make(chan struct{})
		l.epoch.Add(1)
		l.forget()
		defer l.epoch.Add(1) // a call in between may have gone by either outlook
	}
	close(l.latest.Swap(next).outdated)
}

func (l *lookout) follow(ctx context.Context, link *failover.Link, address string) error {
	for {
		err := link.Do(ctx, 0, func(ctx context.Context, conn *grpc.ClientConn) error {
			return l.poll(ctx, wire.NewActionsClient(conn), address)
		})
		if !pause(ctx, time.Second) {
			return nil
		}
		slog.Warn("cannot follow the leader", "error", err)
	}
}

func (l *lookout) poll(ctx context.Context, leader wire.ActionsClient, address string) error {
	for {
		asked, last := time.Now(), l.now()
		answer, err := leader.Outlook(ctx, &wire.OutlookRequest{Address: address, Lists: last.GetLists()})
		if err != nil {
			return err
		}
		l.show(last.next(answer, asked))
		select {
		case <-l.wanted:
		case <-time.After(wire.OutlookInterval):
		case <-ctx.Done():
		}
	}
}
