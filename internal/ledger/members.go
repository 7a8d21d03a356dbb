package ledger

import (
	"context"
	"errors"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
)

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
		err := l.await(ctx, func(r *replica.Replica) (bool, error) {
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
		err = l.await(ctx, func(r *replica.Replica) (bool, error) {
			if r.Members().Revision != last.Revision {
				return true, nil // another change came first, so edit must see it
			}
			err := r.Changes.Propose(next)
			return !errors.Is(err, replica.ErrChanging), err
		})
		if err != nil {
			return cluster.Members{}, err
		}
	}
}

// HandOver passes the lead on, if this node has it. It returns once another leads or none can, or when ctx ends.
func (l *Ledger) HandOver(ctx context.Context) {
	if l.leading.Load() != 0 {
		_ = l.await(ctx, func(r *replica.Replica) (bool, error) { return r.Election.HandOver(), nil }) // an election follows otherwise
	}
}

// await runs check on the replica's goroutine, at once and after each flush, until it is done, and returns its error.
func (l *Ledger) await(ctx context.Context, check func(*replica.Replica) (done bool, err error)) error {
	result := make(chan error, 1)
	ended := func() bool {
		if ctx.Err() != nil {
			return true
		}
		done, err := check(l.replica)
		if done {
			result <- err
		}
		return done
	}
	l.inbox.post(func(*replica.Replica) {
		if !ended() {
			l.awaited = append(l.awaited, ended)
		}
	})
	select {
	case err := <-result:
		return err
	case <-l.inbox.closed:
		return ErrNotLeader
	case <-ctx.Done():
		return ctx.Err()
	}
}
