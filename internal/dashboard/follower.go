package dashboard

import (
	"context"
	"crypto/rand"
	"strings"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// followerIdle is how long a log is followed after the last tab asked for it.
	followerIdle = 15 * time.Second
	// followerBytes leaves room for a stored log to grow as its control characters are spelled out.
	followerBytes = 2 * steplog.MaxBytes
)

// A stepName gives a step by its name, or by the start of its id.
type stepName struct{ build, step string }

// A follower reads one step's log from the leader, and keeps it as plain text for any number of tabs.
type follower struct {
	stop  context.CancelFunc
	heard chan struct{} // closed at the leader's first word
	hear  func()

	mu      sync.Mutex
	text    steplog.Buffer
	state   logState
	failing bool // its note is an error
}

// A logState is what a follower knows beside the text. It changes only when the step does.
type logState struct {
	Stream  string `json:"stream"` // names the follower, within whose text offsets count
	Builder string `json:"-"`
	Waits   bool   `json:"-"`    // for a builder, perhaps after it has lost one
	Note    string `json:"note"` // why no text comes
	Long    bool   `json:"long"` // the cluster does not keep all of it
	Ended   bool   `json:"ended"`
}

func newFollowers() *otter.Cache[stepName, *follower] {
	return otter.Must(&otter.Options[stepName, *follower]{
		ExpiryCalculator: otter.ExpiryAccessing[stepName, *follower](followerIdle),
		OnDeletion:       func(event otter.DeletionEvent[stepName, *follower]) { event.Value.stop() },
	})
}

// follow returns a step's follower, which it starts if there is none.
func (d *Dashboard) follow(step stepName) *follower {
	f, _ := d.followers.ComputeIfAbsent(step, func() (*follower, bool) {
		ctx, stop := context.WithCancel(context.Background())
		f := &follower{stop: stop, heard: make(chan struct{}), text: steplog.Buffer{Limit: followerBytes}, state: logState{Stream: rand.Text()}}
		f.hear = sync.OnceFunc(func() { close(f.heard) })
		go func() {
			if err := f.persist(ctx, d.farm, step); err != nil && ctx.Err() == nil {
				d.followers.Invalidate(step) // the next poll tries again
			}
		}()
		return f, false
	})
	return f
}

// persist is run that shows why no log comes, and tries again, for as long as it has no text to repeat.
func (f *follower) persist(ctx context.Context, farm *client.Client, step stepName) error {
	for {
		err := f.run(ctx, farm, step)
		if tail := f.after("", 0); err == nil || tail.Next > 0 {
			return err
		}
		f.mu.Lock()
		f.state.Note, f.state.Builder, f.failing = reasonOf(err), "", true
		f.mu.Unlock()
		select {
		case <-ctx.Done():
			return err
		case <-time.After(briefLife):
		}
	}
}

// run returns an error only if another try may do better.
func (f *follower) run(ctx context.Context, farm *client.Client, step stepName) error {
	printed := safe.Stream{Emit: func(text string) error {
		_, err := f.text.Write([]byte(safe.Plain(text)))
		return err
	}}
	received := 0
	defer f.hear()
	err := farm.Log(ctx, step.build, step.step, true, func(piece *wire.LogPiece) error {
		defer f.hear()
		f.mu.Lock()
		defer f.mu.Unlock()
		if builder := name(piece.GetBuilder()); builder != "" {
			if f.state.Builder != "" && piece.GetEarlier() {
				_, _ = printed.Write([]byte("\n[The rerun has ended. What follows is the log of the first run, on " + builder + ".]\n")) // a Buffer takes everything
			} else if f.state.Builder != "" {
				_, _ = printed.Write([]byte("\n[The step started again, on " + builder + ".]\n")) // a Buffer takes everything
			}
			f.state.Builder = builder
		}
		received += len(piece.GetData())
		// A piece that only names a builder leaves the cause of an earlier try on show.
		if f.state.Waits, f.state.Long = piece.GetWaits(), received > steplog.MaxBytes; piece.GetBuilder() == "" || !f.failing {
			f.state.Note, f.failing = name(string(piece.GetNote())), false
		}
		_, err := printed.Write(piece.GetData())
		return err
	})
	if err != nil && !isBadInput(err) {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.state.Ended = true; err != nil {
		f.state.Note = reasonOf(err)
	} else if f.failing {
		f.state.Note = ""
	}
	return printed.Close()
}

// now waits for the leader's first word, before which a running step looks like one that waits.
func (f *follower) now() logState {
	select {
	case <-f.heard:
	case <-time.After(lookPatience):
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.state
}

// A logTail is the text after an offset.
type logTail struct {
	logState
	Text string `json:"text"`
	Next int64  `json:"next"`
}

// after starts at the beginning if the offset is another follower's.
func (f *follower) after(stream string, offset int64) logTail {
	f.mu.Lock()
	defer f.mu.Unlock()
	if stream != f.state.Stream || offset < 0 {
		offset = 0
	}
	var text strings.Builder
	for {
		data, start := f.text.From(offset, followerBytes)
		if len(data) == 0 {
			return logTail{f.state, text.String(), offset}
		}
		if start > offset {
			text.WriteString("\n[The middle is left out.]\n")
		}
		text.Write(data)
		offset = start + int64(len(data))
	}
}
