package volume

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestALaterFileIsNeverOlder(t *testing.T) {
	ofEachKind(t, func(t *testing.T) {
		v, _ := open(t)
		var last time.Time
		for i := range 500 {
			name := fmt.Sprint(pathOf(v.Mount), "/", i)
			file, err := os.Create(name)
			must(t, err)
			_, err = file.Write(make([]byte, i%2))
			must(t, err)
			must(t, file.Close())
			info, err := os.Stat(name)
			if must(t, err); info.ModTime().Before(last) {
				t.Fatalf("file %d is %v older than the one before", i, last.Sub(info.ModTime()))
			}
			last = info.ModTime()
		}
	})
}

// GNU tar takes a file with no blocks for one of zeros.
func TestAFileHasBlocksBeforeItIsClosed(t *testing.T) {
	ofEachKind(t, func(t *testing.T) {
		v, _ := open(t)
		file, err := os.Create(pathOf(v.Mount) + "/file")
		must(t, err)
		defer file.Close()
		for range 2 {
			_, err = file.WriteAt([]byte("text"), 0)
			must(t, err)
			var stat syscall.Stat_t
			if must(t, syscall.Stat(file.Name(), &stat)); stat.Blocks == 0 {
				t.Error("it has none")
			}
			must(t, file.Truncate(0))
		}
	})
}

func TestTruncatingByNameToTheSameSizeEndsOnlyACachedVolume(t *testing.T) {
	ofEachKind(t, func(t *testing.T) {
		v, _ := open(t)
		must(t, writeOut(v, []byte("text")))
		failed := os.Truncate(pathOf(v.Mount)+"/file", 4) != nil
		if cached := !strings.Contains(t.Name(), uncached); failed != cached || errors.Is(v.Err(), ErrCached) != cached {
			t.Errorf("it failed: %v, and the volume has %v", failed, v.Err())
		}
	})
}
