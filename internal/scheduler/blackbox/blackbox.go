// Package blackbox lets a scheduler find out at its start whether its last process died of its own
// doing, and which builds that was working on.
//
// A death is the process's own if Go crashed it, other than in the ledger's store, or if it ran out of memory: see plight.
// Every other kill, and every signal from outside, leaves no record.
//
// The files are only evidence. They need outlast only the process, so nothing is synced, and one that
// cannot be read or written costs a further death at worst.
package blackbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

const (
	// The first version of the format. Another takes another directory.
	folder = "blackbox-1"

	crashFile  = "crash"  // Go's last words
	workFile   = "work"   // a plight, and then marks, all of 8 bytes
	deathsFile = "deaths" // JSON

	keptDeaths = 16
	// A build counts as worked on for one or two periods.
	period = 2 * time.Second
	// lookInterval is short because a build can fill the memory within a fraction of a second, and a death leaves no
	// time to write.
	lookInterval = 20 * time.Millisecond
	// While no build is being worked on, a death could blame none.
	idleInterval = 500 * time.Millisecond
)

// A Box is safe for concurrent use.
type Box struct {
	dir    string
	deaths [][]uint64
	died   bool // the last process did
	stop   func()
	noted  chan struct{} // has a token after a new mark

	mu              sync.Mutex
	current, before map[uint64]bool

	writing sync.Mutex
	work    *os.File
	written []byte
	plight  plight
}

// Open reads what the last process left under a scheduler's directory, and begins this one's record.
func Open(dir string, memoryLimit int64) *Box { return open(dir, memoryLimit, "/") }

func open(dir string, memoryLimit int64, k kernel) *Box {
	b := &Box{dir: filepath.Join(dir, folder), current: map[uint64]bool{}, noted: make(chan struct{}, 1)}
	if err := errors.Join(b.investigate(k), b.begin()); err != nil {
		slog.Warn("a crash of this scheduler may leave no record of its builds", "error", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	memory := newGauge(k, memoryLimit)
	watching.Go(func() { b.watch(ctx, memory) })
	b.stop = func() { cancel(); watching.Wait() }
	return b
}

func (b *Box) read(name string) []byte {
	data, _ := os.ReadFile(filepath.Join(b.dir, name))
	return data
}

func (b *Box) investigate(k kernel) error {
	if json.Unmarshal(b.read(deathsFile), &b.deaths) != nil {
		b.deaths = nil
	}
	var words []uint64
	for work := b.read(workFile); len(work) >= 8; work = work[8:] {
		words = append(words, binary.LittleEndian.Uint64(work))
	}
	if b.died = len(words) > 0 && plight(words[0]).wasFatal(k) || isOwnCrash(b.read(crashFile)); !b.died || len(words) < 2 {
		return nil
	}
	slog.Warn("the last process crashed or ran out of memory", "builds", len(words)-1)
	b.deaths = append(b.deaths[max(len(b.deaths)+1-keptDeaths, 0):], slices.Compact(slices.Sorted(slices.Values(words[1:]))))
	data, err := json.Marshal(b.deaths)
	return errors.Join(err, os.WriteFile(filepath.Join(b.dir, deathsFile), data, 0o600))
}

// isOwnCrash takes Go's last words. They begin with a signal's name only if Go did not raise that itself, and
// their first stack is that of the goroutine that panicked. The store panics for its disk, whatever builds there are.
func isOwnCrash(words []byte) bool {
	_, stacks, _ := bytes.Cut(words, []byte("\n\ngoroutine "))
	first, _, _ := bytes.Cut(stacks, []byte("\n\n"))
	inStore := bytes.HasPrefix(words, []byte("panic: ")) && bytes.Contains(first, []byte("\ngithub.com/cockroachdb/pebble"))
	return len(words) > 0 && !bytes.HasPrefix(words, []byte("SIG")) && !inStore
}

func (b *Box) begin() (err error) {
	if err := os.MkdirAll(b.dir, 0o700); err != nil {
		return err
	}
	if b.work, err = os.Create(filepath.Join(b.dir, workFile)); err != nil {
		return err
	}
	crash, err := os.Create(filepath.Join(b.dir, crashFile))
	if err != nil {
		return err
	}
	defer crash.Close() // Go keeps a duplicate
	return debug.SetCrashOutput(crash, debug.CrashOptions{})
}

// Deaths returns, for each of the last deaths, the marks of the builds that were being worked on.
func (b *Box) Deaths() [][]uint64 { return b.deaths }

// Note says that a build is being worked on. A disk may stall, so it waits for the file only in the process that follows a death.
func (b *Box) Note(mark uint64) {
	b.mu.Lock()
	known := b.current[mark] || b.before[mark]
	b.current[mark] = true
	b.mu.Unlock()
	if known {
		return
	}
	select {
	case b.noted <- struct{}{}:
	default:
	}
	if b.died {
		b.writing.Lock()
		defer b.writing.Unlock()
		b.write(binary.LittleEndian.AppendUint64(append(b.written, make([]byte, max(8-len(b.written), 0))...), mark), len(b.written))
	}
}

// write makes the file hold data, of which it has so much already.
func (b *Box) write(data []byte, same int) {
	_, _ = b.work.WriteAt(data[same:], int64(same))
	if len(data) < len(b.written) {
		_ = b.work.Truncate(int64(len(data)))
	}
	b.written = data
}

func (b *Box) watch(ctx context.Context, memory *gauge) {
	began, saved := time.Now(), -1
	for idle := false; ; {
		pause, woken := lookInterval, chan struct{}(nil)
		if idle {
			pause, woken = idleInterval, b.noted
		}
		select {
		case <-ctx.Done():
			return
		case <-woken:
		case <-time.After(pause):
		}
		plight := memory.read()
		b.mu.Lock()
		if time.Since(began) >= period && plight != farPast { // what filled the memory may be at rest by now
			b.current, b.before, began, saved = map[uint64]bool{}, b.current, time.Now(), -1
		}
		noted := len(b.current)
		idle = noted+len(b.before) == 0
		b.mu.Unlock()
		if noted != saved || plight != b.plight {
			saved, b.plight = noted, plight
			b.save()
		}
	}
}

func (b *Box) save() {
	b.writing.Lock()
	defer b.writing.Unlock()
	b.mu.Lock()
	marks := slices.AppendSeq(slices.Collect(maps.Keys(b.before)), maps.Keys(b.current))
	b.mu.Unlock()
	slices.Sort(marks)
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, 8+8*len(marks)), uint64(b.plight))
	for _, mark := range slices.Compact(marks) {
		data = binary.LittleEndian.AppendUint64(data, mark)
	}
	if !bytes.Equal(data, b.written) {
		b.write(data, 0)
	}
}

// Close notes an orderly end.
func (b *Box) Close() {
	b.stop()
	_ = b.work.Truncate(0)
	_ = b.work.Close()
}
