package disk

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// BenchmarkCommit saves an entry and applies one, on the real disk, whose syncs may be made slower.
func BenchmarkCommit(b *testing.B) {
	for _, delay := range []time.Duration{0, 2 * time.Millisecond} {
		for _, size := range []int{500, 20_000} {
			b.Run(fmt.Sprint(delay, "/", size), func(b *testing.B) {
				d, err := Lock(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSyncData {
						time.Sleep(delay)
					}
					return nil
				})), b.TempDir())
				if err != nil || d.Open() != nil {
					b.Fatal(err)
				}
				defer d.Close()
				for value := make([]byte, size); b.Loop(); {
					for _, sync := range []bool{true, false} {
						batch := d.NewBatch()
						if batch.Set(MetaKey("k"), value); d.Commit(batch, sync) != nil {
							b.Fatal(d.Failure())
						}
					}
				}
			})
		}
	}
}
