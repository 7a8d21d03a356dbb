package builder

import (
	"crypto/rand"
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"github.com/quarrylabs/quarry/internal/sandbox/image"
	"github.com/quarrylabs/quarry/internal/wire"
)

// rotFile, in the builder's directory, holds its rots. The number is that of its format.
const rotFile = "/quarry-rot-2.json"

// maxRots bounds them. Beyond it, a new one also covers all that the earlier ones did.
const maxRots = 32

// A rot is a finding that the leader must hear of, to quarantine what the builder made meanwhile. Only a builder
// without FUSE has any, since no other lets a step read unchecked bytes.
// Every stream tells of each, once it has carried the successes that they must cover, also after a restart.
// The ledger ignores a key that it has. One that lacks it, as after a restore, has no entry from after the
// finding was told.
type rot struct {
	Since time.Time
	Key   string
}

// noteDoubt takes a new doubt of the system image, which may be nil, for rot.
func (b *builder) noteDoubt(doubt *image.Doubt) {
	b.update(func() {
		if b.doubt != doubt {
			b.doubt = doubt
			b.addRot(rot{doubt.Since, rand.Text()})
		}
	})
}

// addRot needs b.mu. It does not wait for the disk, which may hang.
func (b *builder) addRot(found rot) {
	if len(b.rots) >= maxRots {
		for _, r := range b.rots {
			if r.Since.Before(found.Since) {
				found.Since = r.Since
			}
		}
		b.rots, b.rotsTold = nil, 0
	}
	b.rots = append(b.rots, found)
	b.table.Doubt()
	b.tasks.Go(func() {
		if err := b.saveRots(); err != nil {
			slog.Warn("a restart would forget the rot", "error", err)
		}
	})
}

// recallRots takes up what earlier processes found, which may have reached no leader. It precedes every other finding.
func (b *builder) recallRots() {
	var earlier []rot
	if text, err := os.ReadFile(b.executor.Dir + rotFile); err == nil && json.Unmarshal(text, &earlier) == nil {
		b.update(func() { b.rots = earlier })
	}
}

func (b *builder) saveRots() error {
	b.savingRots.Lock() // so that the latest are written last
	defer b.savingRots.Unlock()
	b.mu.Lock()
	rots := slices.Clone(b.rots)
	b.mu.Unlock()
	text, err := json.Marshal(rots)
	if err != nil {
		return err
	}
	return renameio.WriteFile(b.executor.Dir+rotFile, text, 0o600, renameio.WithTempDir(b.executor.Dir))
}

// rotMessage needs b.mu, and is for the message that the table has just given. It repeats the last once it has
// told of all.
func (b *builder) rotMessage() *wire.Rot {
	if len(b.rots) == 0 || b.table.OwesDoubted() {
		return nil
	}
	b.rotsTold = min(b.rotsTold+1, len(b.rots))
	r := b.rots[b.rotsTold-1]
	return &wire.Rot{
		Key: r.Key, Age: time.Since(r.Since).Microseconds(), Since: r.Since.UnixMicro(),
		Message: []byte("a system file of the builder changed without a write"),
	}
}
