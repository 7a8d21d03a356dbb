package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	must(t, err)
	data, err := io.ReadAll(file)
	must(t, errors.Join(err, file.Close()))
	return data
}

// A file that is damaged in any way either costs nothing that was synced, or is reported.
func TestNoSyncedBatchIsLostUnnoticed(t *testing.T) {
	for _, size := range []int{10, 40 << 10, slotBytes} {
		memory, value := vfs.NewCrashableMem(), bytes.Repeat([]byte{'v'}, size)
		d := open(t, memory)
		const batches = 4
		for i := range batches {
			batch := d.NewBatch()
			batch.Set(MetaKey(fmt.Sprint(i)), value)
			must(t, d.Commit(batch, true))
		}
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		must(t, d.Close())
		names, err := image.List("/ledger/store")
		must(t, err)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") && name != watermarkFile }) {
			path := "/ledger/store/" + name
			sound := readFile(t, image, path)
			damages := map[string][]byte{"deleted": nil}
			for place := range sound {
				at := place / sectorBytes * payloadBytes
				head := name == watermarkFile && place%sectorBytes < markBytes && (at == 0 || at%slotBytes == slotsAt)
				if !head && place%(1+len(sound)/12) != 0 {
					continue
				}
				flipped := bytes.Clone(sound)
				flipped[place] ^= 1
				damages[fmt.Sprint("flipped at ", place)], damages[fmt.Sprint("cut at ", place)] = flipped, sound[:place]
			}
			for how, data := range damages {
				fs := image.CrashClone(vfs.CrashCloneCfg{})
				if must(t, fs.Remove(path)); data != nil {
					must(t, WriteFile(fs, path, func(string) ([]byte, error) { return bytes.Clone(data), nil }))
				}
				d, err := Lock(fs, "/ledger")
				must(t, err)
				if err := d.Open(); !errors.Is(err, ErrDamaged) {
					if last, _ := d.Get(MetaKey(fmt.Sprint(batches - 1))); err != nil || !bytes.Equal(last, value) {
						t.Errorf("%s, %s: it opened without the last batch: %v", name, how, err)
					}
				}
				must(t, d.Close())
			}
		}
	}
}

func TestLossOfWhatWasNotSyncedIsNoDamage(t *testing.T) {
	memory := vfs.NewCrashableMem()
	d := open(t, memory)
	must(t, write(d, "kept"))
	must(t, d.Commit(d.NewBatch(), false))
	after := open(t, memory.CrashClone(vfs.CrashCloneCfg{}))
	must(t, errors.Join(d.Close(), after.Close()))
}

func TestEarlierStoreGetsAWatermark(t *testing.T) {
	memory := vfs.NewMem()
	d := open(t, memory)
	must(t, write(d, "kept"))
	must(t, d.db.Set(versionKey, []byte{watermarkVersion - 1}, pebble.Sync))
	must(t, memory.Remove("/ledger/store/"+watermarkFile))
	must(t, reopen(t, d))
	if got := binary.BigEndian.Uint64(decodeSectors(readFile(t, memory, "/ledger/store/"+watermarkFile))); got != 1 {
		t.Errorf("the watermark is %d", got)
	}
}

func TestACommitSyncsBothFilesAtOnce(t *testing.T) {
	var armed, met atomic.Bool
	meeting := make(chan bool)
	d := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if armed.Load() && op.Kind == errorfs.OpFileSyncData {
			select {
			case meeting <- true:
			case <-meeting:
				met.Store(true)
			case <-time.After(30 * time.Second):
			}
		}
		return nil
	})))
	armed.Store(true)
	must(t, write(d, "key"))
	armed.Store(false)
	if must(t, d.Close()); !met.Load() {
		t.Error("one sync waited for the other")
	}
}

// A loss of power tears any write of a commit. The log may then rot too, in the last batch that was acknowledged.
func TestATornCommitNeitherDamagesNorUncoversTheLast(t *testing.T) {
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	name := func(number int64) string { return fmt.Sprintf("key %d.", number) }
	var mu sync.Mutex
	var last atomic.Int64
	images := map[*vfs.MemFS]int64{}
	d := open(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if acknowledged := last.Load(); acknowledged > 0 && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			for _, kept := range []int{0, 50, 100} {
				images[memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: random})] = acknowledged
			}
		}
		return nil
	})))
	for _, size := range []int{10, 9000, 9000, slotBytes, 10, 9000} {
		batch := d.NewBatch()
		batch.Set(MetaKey(name(last.Load()+1)), bytes.Repeat([]byte{byte(last.Load())}, size))
		must(t, errors.Join(d.Commit(d.NewBatch(), false), d.Commit(batch, true)))
		last.Add(1)
	}
	last.Store(0)
	must(t, d.Close())

	for image, acknowledged := range images {
		rotten := image.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
		log := logPath(t, rotten)
		data := readFile(t, rotten, log)
		data[bytes.Index(data, []byte(name(acknowledged)))] ^= 1
		must(t, WriteFile(rotten, log, func(string) ([]byte, error) { return data, nil }))
		for _, fs := range []*vfs.MemFS{image, rotten} {
			d, err := Lock(fs, "/ledger")
			must(t, err)
			if err := d.Open(); fs == image || !errors.Is(err, ErrDamaged) {
				must(t, err)
				must(t, reopen(t, d))
				if value, _ := d.Get(MetaKey(name(acknowledged))); value == nil {
					t.Errorf("write %d is lost", acknowledged)
				}
			}
			must(t, d.Close())
		}
	}
}

// logPath returns the path of the one write-ahead log.
func logPath(t *testing.T, fs vfs.FS) string {
	names, err := fs.List("/ledger/store")
	must(t, err)
	return "/ledger/store/" + names[slices.IndexFunc(names, func(n string) bool { return strings.HasSuffix(n, ".log") })]
}

// The log and the watermark may both be damaged, just where each holds the last batch.
func TestDamageToTheLastBatchAndItsCopyIsNoticed(t *testing.T) {
	damages := map[string]func(data []byte, at int) []byte{
		"flipped":       func(data []byte, at int) []byte { data[at] ^= 1; return data },
		"cleared":       func(data []byte, at int) []byte { clear(data[at&^511 : min(at|511+1, len(data))]); return data },
		"cut":           func(data []byte, at int) []byte { return data[:at] },
		"cut to a mark": func(data []byte, _ int) []byte { return data[:markBytes] },
	}
	memory := vfs.NewCrashableMem()
	d := open(t, memory)
	defer d.Close()
	for i := range 3 {
		key := fmt.Sprintf("key %d.", i)
		must(t, write(d, key))
		for how, damage := range damages {
			fs := memory.CrashClone(vfs.CrashCloneCfg{})
			for _, path := range []string{logPath(t, fs), "/ledger/store/" + watermarkFile} {
				data := readFile(t, fs, path)
				data = damage(data, bytes.Index(data, []byte(key)))
				must(t, WriteFile(fs, path, func(string) ([]byte, error) { return data, nil }))
			}
			after, err := Lock(fs, "/ledger")
			must(t, err)
			if err := after.Open(); !errors.Is(err, ErrDamaged) {
				t.Errorf("write %d was %s in both files, and opening gave %v", i, how, err)
			}
			must(t, after.Close())
		}
	}
}

// A loss of power leaves any choice of a commit's sectors.
func TestNoMixOfOldAndNewSectorsIsDamage(t *testing.T) {
	const path = "/ledger/store/" + watermarkFile
	memory, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	d := open(t, memory)
	defer d.Close()
	for i := range 4 {
		before, batch := memory.CrashClone(vfs.CrashCloneCfg{}), d.NewBatch()
		batch.Set(MetaKey("key"), bytes.Repeat([]byte{byte(i + 1)}, 1200))
		must(t, d.Commit(batch, true))
		written := readFile(t, memory, path)
		for range 16 {
			fs := before.CrashClone(vfs.CrashCloneCfg{})
			mixed := readFile(t, fs, path)
			for at := 0; at < len(mixed); at += 512 {
				if random.IntN(2) == 0 {
					copy(mixed[at:at+512], written[at:])
				}
			}
			must(t, WriteFile(fs, path, func(string) ([]byte, error) { return mixed, nil }))
			must(t, open(t, fs).Close())
		}
	}
}
