package steplog_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/steplog"
)

// A reader who leaves the live log at any offset gets the same from the stored one.
func FuzzRestAgreesWithTheLiveLog(f *testing.F) {
	const half = steplog.MaxBytes / 2
	for _, total := range []uint32{0, 9, half, steplog.MaxBytes, steplog.MaxBytes + 1, 5 * half} {
		for _, offset := range []uint32{0, 5, half, half + 1, 3 * half, total} {
			f.Add(total, offset)
		}
	}
	printed := make([]byte, 6*half)
	for i := range printed {
		printed[i] = byte(i % 251)
	}
	f.Fuzz(func(t *testing.T, total, seen uint32) {
		var buffer steplog.Buffer
		all := printed[:int(total)%len(printed)]
		for piece := range slices.Chunk(all, 70_000) {
			_, _ = buffer.Write(piece)
		}
		var live []byte
		from := min(int64(seen), int64(len(all)))
		for offset := from; offset < int64(len(all)); {
			data, start := buffer.From(offset, 300_000)
			if len(data) == 0 || !bytes.HasPrefix(all[start:], data) {
				t.Fatalf("the %d bytes from %d are not what was printed", len(data), start)
			}
			if start > offset {
				live = append(live, steplog.Gap(start-offset)...)
			}
			live, offset = append(live, data...), start+int64(len(data))
		}
		if rest := steplog.Rest(buffer.Bytes(), from); !bytes.Equal(rest, live) {
			t.Errorf("the stored log adds %d bytes, and the live one %d", len(rest), len(live))
		}
	})
}
