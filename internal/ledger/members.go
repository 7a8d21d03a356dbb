package ledger

import (
	"context"
	"errors"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

// pollInterval paces the calls that wait for the replica to reach some state.
const pollInterval = 5 * time.Millisecond

var (
	// ErrUnsafe refuses a change that would leave most schedulers, or most witnesses, down.
	ErrUnsafe = replica.ErrUnsafe
	// ErrRemoved means that this scheduler is no longer a member.
	ErrRemoved = replica.ErrRemoved
)

// ChangeMembers makes one change to the list of members, as cluster.Members.Next allows, and returns the
// list once it is in force and most schedulers and witnesses know so. It waits for any earlier change.
//
// It calls edit until that changes nothing, and returns edit's error as it is. After ErrNotLeader or
// the end of ctx the change may still happen.
func (l *Ledger) ChangeMembers(ctx context.Context, edit func(*cluster.Members) error) (cluster.Members, error) {
	for {
		var last cluster.Members
		err := l.poll(ctx, func(r *replica.Replica) (bool, error) {
			if last = r.Members(); r.Lead.Term() == 0 {
				return true, ErrNotLeader
			}
			return r.Changes.Settled(), nil
		})
		if err != nil {
			return cluster.Members{}, err
		}
		next, err := last.Next(edit)
		if err != nil {
			return cluster.Members{}, err
		}
		if next.Revision == last.Revision {
			return l.roster.Members(), l.Leads(ctx)
		}
		err = l.poll(ctx, func(r *replica.Replica) (bool, error) { return true, r.Changes.Propose(next) })
		if err != nil && !errors.Is(err, replica.ErrChanging) {
			return cluster.Members{}, err
		}
		time.Sleep(pollInterval)
	}
}

// HandOver passes the lead on, if this node has it. It returns once another leads or none can, or when ctx ends.
func (l *Ledger) HandOver(ctx context.Context) {
	if l.leading.Load() != 0 {
		_ = l.poll(ctx, func(r *replica.Replica) (bool, error) { return r.Election.HandOver(), nil }) // an election follows otherwise
	}
}

// poll runs check on the replica's goroutine until it is done, and returns its error.
func (l *Ledger) poll(ctx context.Context, check func(*replica.Replica) (done bool, err error)) error {
	for ; ; time.Sleep(pollInterval) {
		var done bool
		result := make(chan error, 1)
		l.inbox.post(func(r *replica.Replica) {
			var err error
			done, err = check(r)
			result <- err
		})
		select {
		case err := <-result:
			if done {
				return err
			}
		case <-l.inbox.closed:
			return ErrNotLeader
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
