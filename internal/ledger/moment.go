package ledger

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
)

// An Age is what a leader knows of the time since a moment.
type Age = replica.Age

// Moment returns a text that stands for the present, for Since.
func (l *Ledger) Moment(ctx context.Context) (string, error) {
	now, err := askLeader(ctx, l, (*replica.Replica).Moment)
	data, _ := binary.Append(nil, binary.BigEndian, now) // its size is fixed
	return base64.RawStdEncoding.EncodeToString(data), err
}

// Since returns the age of what Moment has returned, on this or any other scheduler.
func (l *Ledger) Since(ctx context.Context, moment string) (Age, error) {
	var then replica.Moment
	data, err := base64.RawStdEncoding.DecodeString(moment)
	if err == nil {
		_, err = binary.Decode(data, binary.BigEndian, &then)
	}
	if err != nil {
		return Age{}, err
	}
	return askLeader(ctx, l, func(r *replica.Replica) Age { return r.Since(then) })
}

// askLeader reads from the replica once that has proved to lead.
func askLeader[T any](ctx context.Context, l *Ledger, read func(*replica.Replica) T) (none T, err error) {
	if err := l.Leads(ctx); err != nil {
		return none, err
	}
	var answer T
	err = l.await(ctx, func(r *replica.Replica) (bool, error) {
		if r.Lead.Term() == 0 {
			return true, ErrNotLeader
		}
		answer = read(r)
		return true, nil
	})
	if err != nil {
		return none, err
	}
	return answer, nil
}

// TimeOfDay returns the middle of the clocks of the schedulers that are up: of an even number, the two in the middle.
func (l *Ledger) TimeOfDay() (earlier, later time.Time) {
	const rounding = 2 * time.Second // with a message's delay
	own := time.Now().Round(0)
	clocks := []time.Time{own}
	for _, peer := range l.transport.Peers() {
		switch clock := time.Unix(peer.Fitness.GetClock(), 0); {
		case peer.Fitness.GetClock() == 0:
		case own.Sub(clock).Abs() <= rounding:
			clocks = append(clocks, own)
		default:
			clocks = append(clocks, clock)
		}
	}
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
}
