package builder

import (
	"crypto/rand"
	"errors"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A rot is a finding that the leader must hear of, to quarantine what the builder made meanwhile.
// Every later message repeats it, once the stream has carried the successes that it must cover. So no failover loses it.
type rot struct {
	*guard.RotError
	key string
}

// noteRot keeps err if it tells of new rot.
func (b *builder) noteRot(err error) {
	found, rotten := errors.AsType[*guard.RotError](err)
	if !rotten {
		return
	}
	b.update(func() {
		if b.rot == nil || b.rot.RotError != found {
			b.setRot(found)
		}
	})
}

// noteDoubt takes a new doubt of the system image, which may be nil, for rot.
func (b *builder) noteDoubt(doubt *image.Doubt) {
	b.update(func() {
		if b.doubt != doubt {
			b.doubt = doubt
			b.setRot(&guard.RotError{Path: "a system file", Since: doubt.Since})
		}
	})
}

// setRot needs b.mu.
func (b *builder) setRot(found *guard.RotError) {
	b.rot = &rot{found, rand.Text()}
	b.table.Doubt()
}

// rotMessage needs b.mu, and is for the message that the table has just given.
func (b *builder) rotMessage() *wire.Rot {
	r := b.rot
	if r == nil || b.table.OwesDoubted() {
		return nil
	}
	return &wire.Rot{Key: r.key, Age: time.Since(r.Since).Microseconds(), Message: []byte(r.Error())}
}
