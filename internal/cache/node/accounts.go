package node

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/disk"
	"github.com/quarrylabs/quarry/internal/cache/node/additions"
	"github.com/quarrylabs/quarry/internal/cache/shares"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
)

const (
	// accountsRest is how much of the counting a loss of power may lose.
	accountsRest = 5 * time.Second
	// Repair's copy of a blob counts to its user too, if a peer still remembers that.
	addersBytes = 16 << 20
)

// accounts count what each user has added to this node, and refuse the writes for which package shares has no room.
type accounts struct {
	log    *additions.Log
	room   func() shares.Room
	adders *memo.Table[adder] // of recent blobs; changes hold mu

	mu      sync.Mutex
	usage   shares.Usage   // of the log, and of the writes that are under way
	swept   content.Period // the last horizon
	pending int64          // counted, and not yet on the disk
}

// An adder is the user who has added a blob.
type adder struct {
	user   string
	logged bool
	swept  content.Period // by the time that it was logged. A later collection may have taken the blob
}

func openAccounts(files vfs.FS, nodeDir string, room func() shares.Room) *accounts {
	const slotBytes = 96
	log, byUser := additions.Open(files, nodeDir)
	a := &accounts{
		log: log, room: room,
		adders: memo.New(addersBytes, func(a adder) int64 { return slotBytes + int64(len(a.user)) }),
	}
	for user, bytes := range byUser {
		a.usage.Add(user, bytes)
	}
	return a
}

// keepSaved runs until ctx ends.
func (a *accounts) keepSaved(ctx context.Context) {
	for more, failing := true, false; more; {
		more = sleep(ctx, accountsRest)
		err := a.log.Save()
		if err != nil && !failing {
			slog.Warn("cannot save what each user has added, so a restart may forget the latest", "error", err)
		}
		failing = err != nil
	}
}

func (a *accounts) change(edit func(*shares.Usage)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	edit(&a.usage)
}

// sweep follows a collection. One call may run at a time.
func (a *accounts) sweep(horizon content.Period, held func(content.Digest) bool) error {
	if horizon == a.swept {
		return nil
	}
	lost, err := a.log.Sweep(horizon, held)
	a.change(func(usage *shares.Usage) {
		for user, bytes := range lost {
			usage.Add(user, -bytes)
		}
		if err == nil {
			a.swept = horizon
		}
	})
	return err
}

func (a *accounts) refused() (users []string, takesOthers bool) {
	room := a.room()
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.usage.Refused(room)
}

// largest returns the counts of the few users who have added most.
func (a *accounts) largest(few int) map[string]int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	added, users := map[string]int64{}, a.usage.Largest()
	for _, user := range users[:min(few, len(users))] {
		added[user] = a.usage.Of(user)
	}
	return added
}

// remember notes who has added a blob.
func (a *accounts) remember(digest content.Digest, user string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if user != "" && !a.isLogged(digest) {
		a.adders.Replace(digest, adder{user: user})
	}
}

// isLogged needs the lock. It may not know.
func (a *accounts) isLogged(digest content.Digest) bool {
	known, _ := a.adders.Get(digest)
	return known.logged && known.swept == a.swept
}

// adderOf returns "" if it is not remembered.
func (a *accounts) adderOf(digest content.Digest) string {
	known, _ := a.adders.Get(digest)
	return known.user
}

// record counts blobs that no charge has, and that have been stored.
func (a *accounts) record(user string, stamp content.Period, blobs []additions.Blob) {
	c := charge{accounts: a, user: user, stamp: stamp, blobs: blobs}
	_ = c.end(nil)
}

// A charge is what one write has added so far.
type charge struct {
	accounts *accounts
	user     string
	stamp    content.Period
	blobs    []additions.Blob
	bytes    int64

	// judge decides whether the write may begin, and judgeRest whether a large blob may go on. nil takes all.
	judge, judgeRest func(usage *shares.Usage, user string, bytes int64, room shares.Room) shares.Verdict
}

// begin notes a blob that the node lacks. Its user is remembered at once, since a peer may list it as soon as it is there.
func (c *charge) begin(digest content.Digest, bytes int64) {
	c.blobs = append(c.blobs, additions.Blob{Digest: digest, Bytes: bytes})
	c.accounts.remember(digest, c.user)
}

// add counts bytes and has store write them, unless there is no room for those of this user.
func (c *charge) add(bytes int64, store func() error) error {
	a, room := c.accounts, c.accounts.room()
	var verdict shares.Verdict
	a.change(func(usage *shares.Usage) {
		if room.Free -= a.pending; c.judge != nil {
			verdict = c.judge(usage, c.user, bytes, room)
		}
		if verdict == shares.Taken {
			usage.Add(c.user, bytes)
			a.pending, c.bytes = a.pending+bytes, c.bytes+bytes
		}
	})
	switch verdict {
	case shares.NoRoom:
		return disk.ErrFull
	case shares.OverShare:
		return chunk.ErrOverShare
	default:
		defer a.change(func(*shares.Usage) { a.pending -= bytes })
		return store()
	}
}

// end returns err. It logs the charge, but takes back that of a write which has failed, and that of each blob which
// another write has brought meanwhile.
func (c *charge) end(err error) error {
	a := c.accounts
	var own []additions.Blob
	a.change(func(usage *shares.Usage) {
		for _, blob := range c.blobs {
			if err == nil && c.user != "" && !a.isLogged(blob.Digest) {
				own = append(own, blob)
				a.adders.Replace(blob.Digest, adder{c.user, true, a.swept})
			}
		}
		usage.Add(c.user, additions.Sum(own)-c.bytes)
	})
	if len(own) > 0 {
		_ = a.log.Add(c.user, c.stamp, own) // keepSaved tells of such a disk
	}
	return err
}

// metered returns fill for a writer that charges each piece as it comes, since only then is its packed size known.
func (c *charge) metered(digest content.Digest, fill func(chunk.Writer) error) func(chunk.Writer) error {
	return func(w chunk.Writer) error {
		c.begin(digest, 0)
		defer func() { c.blobs[0].Bytes = c.bytes }()
		if err := c.add(0, func() error { return nil }); err != nil {
			return err
		}
		c.judge = c.judgeRest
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
