package additions_test

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/cache/node/additions"
	"github.com/quarrylabs/quarry/internal/content"
)

func blobs(sizes ...int64) (all []additions.Blob) {
	for _, size := range sizes {
		all = append(all, additions.Blob{Digest: content.Digest{byte(size)}, Bytes: size})
	}
	return all
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// reopen leaves the last log as a kill does.
func reopen(t *testing.T, fs vfs.FS, want map[string]int64) *additions.Log {
	t.Helper()
	log, got := additions.Open(fs, "/node")
	if !maps.Equal(got, want) {
		t.Fatalf("got %v, want %v", got, want)
	}
	return log
}

func TestAKillLosesNothing(t *testing.T) {
	fs := vfs.NewMem()
	for life := range int64(6) {
		want := map[string]int64{"ada\xff": 3 * life, "bob": 7 * life}
		if life == 0 {
			want = nil
		}
		log := reopen(t, fs, want)
		check(t, log.Add("ada\xff", content.Period(life/2), blobs(1, 2)))
		if life%3 == 1 {
			check(t, log.Save())
		}
		check(t, log.Add("bob", 1, blobs(7)))
	}
}

func TestBytesCountForAsLongAsTheyAreHeld(t *testing.T) {
	fs := vfs.NewMem()
	log := reopen(t, fs, nil)
	check(t, log.Add("ada", 3, blobs(10, 20)))
	check(t, log.Add("ada", 5, blobs(1)))
	check(t, log.Add("bob", 3, blobs(7)))
	check(t, log.Save())
	lost, err := log.Sweep(4, func(digest content.Digest) bool { return digest[0] == 20 })
	if check(t, err); !maps.Equal(lost, map[string]int64{"ada": 10, "bob": 7}) {
		t.Errorf("they lost %v", lost)
	}
	log = reopen(t, fs, map[string]int64{"ada": 21})
	lost, err = log.Sweep(5, func(content.Digest) bool { return false })
	if check(t, err); !maps.Equal(lost, map[string]int64{"ada": 20}) {
		t.Errorf("they lost %v", lost)
	}
	reopen(t, fs, map[string]int64{"ada": 1})
}

func TestATornOrRottenRecordCostsOnlyTheRestOfItsPage(t *testing.T) {
	const recordBytes = 8 + 4 + len("ada") + 40
	for at := recordBytes; at < 2*recordBytes; at++ {
		fs := vfs.NewMem()
		log := reopen(t, fs, nil)
		check(t, log.Add("ada", 3, blobs(1)))
		check(t, log.Add("ada", 3, blobs(2)))
		file, err := fs.OpenReadWrite("/node/added-v1/3", vfs.WriteCategoryUnspecified)
		check(t, err)
		_, err = file.WriteAt([]byte{0xEE}, int64(at))
		check(t, err)
		check(t, reopen(t, fs, map[string]int64{"ada": 1}).Add("ada", 3, blobs(4)))
		reopen(t, fs, map[string]int64{"ada": 5})
	}
}
