package builder

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/wire"
)

// rotFile, in the builder's directory, holds its latest rot. The number is that of its format.
const rotFile = "/quarry-rot-1.json"

// A rot is a finding that the leader must hear of, to quarantine what the builder made meanwhile.
// Every later message repeats it, once the stream has carried the successes that it must cover, and so
// does the builder after a restart. The ledger ignores a key that it has.
type rot struct {
	*guard.RotError
	Key string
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

// setRot needs b.mu. It does not wait for the disk, which may hang.
func (b *builder) setRot(found *guard.RotError) {
	r := &rot{found, rand.Text()}
	b.rot = r
	b.table.Doubt()
	b.tasks.Go(func() {
		if err := r.save(b.executor.Dir + rotFile); err != nil {
			slog.Warn("a restart would forget the rot", "error", err)
		}
	})
}

// recallRot takes up what an earlier process found, which may have reached no leader.
func (b *builder) recallRot() {
	var r rot
	if text, err := os.ReadFile(b.executor.Dir + rotFile); err == nil && json.Unmarshal(text, &r) == nil && r.RotError != nil {
		b.update(func() { b.rot = cmp.Or(b.rot, &r) })
	}
}

func (r *rot) save(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

// rotMessage needs b.mu, and is for the message that the table has just given.
func (b *builder) rotMessage() *wire.Rot {
	r := b.rot
	if r == nil || b.table.OwesDoubted() {
		return nil
	}
	return &wire.Rot{Key: r.Key, Age: time.Since(r.Since).Microseconds(), Message: []byte(r.Error())}
}
