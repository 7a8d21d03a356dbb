package node

import (
	"context"
	"encoding/json"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/shares"
	"github.com/quarrylabs/quarry/internal/content"
	ledgerdisk "github.com/quarrylabs/quarry/internal/ledger/disk"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/memo"
)

const (
	accountsFile    = "added.json"
	accountsVersion = 1
	// accountsRest is how much of the counting a crash may lose.
	accountsRest = 5 * time.Second

	// Repair's copy of a blob counts to its user too, if a peer still remembers that. A tiny blob is not worth it.
	addersBytes, leastRemembered = 16 << 20, 4 << 10
)

// accounts count what each user has added to this node, and refuse the writes for which package shares has no room.
type accounts struct {
	files  vfs.FS
	path   string
	room   func() shares.Room
	adders *memo.Table[string] // of recent blobs

	mu      sync.Mutex
	tally   shares.Tally
	pending int64 // counted, and not yet on the disk
	unsaved bool
}

type accountsNote struct {
	Version  int              `json:"version"`
	Rows     []shares.Row     `json:"rows"`
	Checksum cluster.Checksum `json:"checksum,omitzero"`
}

func (n accountsNote) sum() cluster.Checksum {
	n.Checksum = ""
	return cluster.ChecksumOf(&n)
}

// openAccounts begins afresh if the note is absent or damaged. That only makes the node refuse a flood later.
func openAccounts(files vfs.FS, nodeDir string, room func() shares.Room) *accounts {
	const slotBytes = 96
	a := &accounts{
		files: files, path: files.PathJoin(nodeDir, accountsFile), room: room,
		adders: memo.New(addersBytes, func(user string) int64 { return slotBytes + int64(len(user)) }),
	}
	var note accountsNote
	if data, _ := readNote(files, a.path); json.Unmarshal(data, &note) == nil && note.sum() == note.Checksum {
		for _, row := range note.Rows {
			a.tally.Add(string(row.User), row.Stamp, row.Bytes)
		}
	}
	return a
}

// keepSaved runs until ctx ends.
func (a *accounts) keepSaved(ctx context.Context) {
	for more, failing := true, false; more; {
		more = sleep(ctx, accountsRest)
		err := a.save()
		if err != nil && !failing {
			slog.Warn("cannot save what each user has added, so a restart would forget the latest", "error", err)
		}
		failing = err != nil
	}
}

func (a *accounts) save() error {
	note := accountsNote{Version: accountsVersion}
	a.mu.Lock()
	due := a.unsaved
	if a.unsaved = false; due {
		note.Rows = a.tally.Rows()
	}
	a.mu.Unlock()
	if !due {
		return nil
	}
	note.Checksum = note.sum()
	err := ledgerdisk.WriteFile(a.files, a.path, func(string) ([]byte, error) { return json.Marshal(note) })
	if err != nil {
		a.change(func(*shares.Tally) {})
	}
	return err
}

func (a *accounts) change(edit func(*shares.Tally)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	edit(&a.tally)
	a.unsaved = true
}

func (a *accounts) expire(horizon content.Period) {
	a.change(func(tally *shares.Tally) { tally.Expire(horizon) })
}

func (a *accounts) refused() (users []string, takesOthers bool) {
	room := a.room()
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.tally.Refused(room)
}

// largest returns the counts of the few users who have added most, by names that are valid as labels.
func (a *accounts) largest(few int) map[string]int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	added, users := map[string]int64{}, a.tally.Largest()
	for _, user := range users[:min(few, len(users))] {
		added[strings.ToValidUTF8(user, "?")] += a.tally.Of(user)
	}
	return added
}

// remember notes who has added a blob.
func (a *accounts) remember(ref content.Ref, user string) {
	if user != "" && ref.Size >= leastRemembered {
		a.adders.Replace(ref.Digest, user)
	}
}

// adderOf returns "" if it is not remembered.
func (a *accounts) adderOf(ref content.Ref) (user string) {
	if ref.Size >= leastRemembered {
		user, _ = a.adders.Get(ref.Digest)
	}
	return user
}

// A charge is what one write has added so far.
type charge struct {
	accounts *accounts
	user     string
	stamp    content.Period
	judge    func(tally *shares.Tally, user string, bytes int64, room shares.Room) shares.Verdict // nil takes all
	bytes    int64
}

// add counts bytes and has store write them, unless there is no room for those of this user.
func (c *charge) add(bytes int64, store func() error) error {
	a, room := c.accounts, c.accounts.room()
	var verdict shares.Verdict
	a.change(func(tally *shares.Tally) {
		if room.Free -= a.pending; c.judge != nil {
			verdict = c.judge(tally, c.user, bytes, room)
		}
		if verdict == shares.Taken {
			tally.Add(c.user, c.stamp, bytes)
			a.pending, c.bytes = a.pending+bytes, c.bytes+bytes
		}
	})
	switch verdict {
	case shares.NoRoom:
		return disk.ErrFull
	case shares.OverShare:
		return chunk.ErrOverShare
	default:
		defer a.change(func(*shares.Tally) { a.pending -= bytes })
		return store()
	}
}

// end returns err, and takes back the charge of a write that has failed.
func (c *charge) end(err error) error {
	if err != nil && c.bytes > 0 {
		c.accounts.change(func(tally *shares.Tally) { tally.Add(c.user, c.stamp, -c.bytes) })
	}
	return err
}

// metered returns fill for a writer that charges each piece as it comes, since only then is its packed size known.
func (c *charge) metered(fill func(chunk.Writer) error) func(chunk.Writer) error {
	return func(w chunk.Writer) error {
		if err := c.add(0, func() error { return nil }); err != nil {
			return err
		}
		return fill(meteredWriter{w, c})
	}
}

type meteredWriter struct {
	to     chunk.Writer
	charge *charge
}

func (w meteredWriter) Write(data []byte) (n int, err error) {
	err = w.charge.add(int64(len(data)), func() (err error) {
		n, err = w.to.Write(data)
		return err
	})
	return n, err
}

func (w meteredWriter) WritePacked(packed []byte) error {
	return w.charge.add(int64(len(packed)), func() error { return w.to.WritePacked(packed) })
}
