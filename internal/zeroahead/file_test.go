package zeroahead_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quarrylabs/quarry/internal/zeroahead"
)

func TestZerosOnlyFollowTheData(t *testing.T) {
	for name, writer := range map[string]func(*zeroahead.File) io.Writer{
		"Write":   func(f *zeroahead.File) io.Writer { return f },
		"WriteAt": func(f *zeroahead.File) io.Writer { return io.NewOffsetWriter(f, 0) },
	} {
		path := filepath.Join(t.TempDir(), name)
		file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		w := writer(zeroahead.Wrap(file, 0))
		var want []byte
		for _, size := range []int{10, 5000, 10, 10, 100_000, 10, 24_000, 2000, 10} {
			record := bytes.Repeat([]byte{byte(size) | 1}, size)
			if _, err := w.Write(record); err != nil {
				t.Fatal(err)
			}
			want = append(want, record...)
		}
		got, err := os.ReadFile(path)
		if err != nil || !bytes.Equal(bytes.TrimRight(got, "\x00"), want) || len(got) == len(want) || len(got) > len(want)*5/4 {
			t.Errorf("%s: %d bytes for %d of data: %v", name, len(got), len(want), err)
		}
	}
}
