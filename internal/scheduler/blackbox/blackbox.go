// Package blackbox lets a scheduler find out at its start whether its last process died of its own
// doing, and which builds that was working on.
//
// A death is the process's own if Go crashed it, or if it was far past its memory when it vanished, since the
// kernel's kill looks like any other. Every other kill, and every signal from outside, leaves no record.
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
	"runtime/metrics"
	"slices"
	"sync"
	"time"
)

const (
	// The first version of the format. Another takes another directory.
	folder = "blackbox-1"

	crashFile  = "crash"  // Go's last words
	workFile   = "work"   // 1 or 0 for whether memory is far past its limit, and then marks, all of 8 bytes
	deathsFile = "deaths" // JSON

	keptDeaths = 16
	// A build counts as worked on for one or two periods.
	period       = 2 * time.Second
	lookInterval = 20 * time.Millisecond
	// Memory is far past its limit by a tenth, or by leastExcess if that is more.
	leastExcess = 128 << 20
)

// A Box is safe for concurrent use.
type Box struct {
	dir    string
	deaths [][]uint64
	died   bool // the last process did
	stop   func()

	mu              sync.Mutex
	current, before map[uint64]bool

	writing sync.Mutex
	work    *os.File
	written []byte
	over    bool
}

// Open reads what the last process left under a scheduler's directory, and begins this one's record.
func Open(dir string, memoryLimit int64) *Box {
	b := &Box{dir: filepath.Join(dir, folder), current: map[uint64]bool{}}
	if err := errors.Join(b.investigate(), b.begin()); err != nil {
		slog.Warn("a crash of this scheduler may leave no record of its builds", "error", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() { b.watch(ctx, uint64(memoryLimit+max(memoryLimit/10, leastExcess))) })
	b.stop = func() { cancel(); watching.Wait() }
	return b
}

func (b *Box) read(name string) []byte {
	data, _ := os.ReadFile(filepath.Join(b.dir, name))
	return data
}

func (b *Box) investigate() error {
	if json.Unmarshal(b.read(deathsFile), &b.deaths) != nil {
		b.deaths = nil
	}
	var words []uint64
	for work := b.read(workFile); len(work) >= 8; work = work[8:] {
		words = append(words, binary.LittleEndian.Uint64(work))
	}
	// Go's words begin with a signal's name only if it did not raise that itself.
	crash := b.read(crashFile)
	if b.died = len(words) > 0 && words[0] == 1 || len(crash) > 0 && !bytes.HasPrefix(crash, []byte("SIG")); !b.died || len(words) < 2 {
		return nil
	}
	slog.Warn("the last process crashed or ran out of memory", "builds", len(words)-1)
	b.deaths = append(b.deaths[max(len(b.deaths)+1-keptDeaths, 0):], slices.Compact(slices.Sorted(slices.Values(words[1:]))))
	data, err := json.Marshal(b.deaths)
	return errors.Join(err, os.WriteFile(filepath.Join(b.dir, deathsFile), data, 0o600))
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
	if b.died && !known {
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

func (b *Box) watch(ctx context.Context, tooMuch uint64) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	began, saved := time.Now(), -1
	for ticks := time.Tick(lookInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		metrics.Read(samples)
		over := samples[0].Value.Uint64()-samples[1].Value.Uint64() > tooMuch
		b.mu.Lock()
		if time.Since(began) >= period && !over { // what filled the memory may be at rest by now
			b.current, b.before, began, saved = map[uint64]bool{}, b.current, time.Now(), -1
		}
		noted := len(b.current)
		b.mu.Unlock()
		if noted != saved || over != b.over {
			saved, b.over = noted, over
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
	data := make([]byte, 8, 8+8*len(marks))
	if b.over {
		data[0] = 1
	}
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
