package disk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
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
	for _, size := range []int{10, 40 << 10} {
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
			for place := 0; place < len(sound); place += 1 + len(sound)/12 {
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
	if got := readFile(t, memory, "/ledger/store/"+watermarkFile); !bytes.Equal(got, encodeWatermark(1)) {
		t.Errorf("the watermark is %x", got)
	}
}
