package safe_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/safe"
)

func TestPlainTextIsTheSameHoweverItArrives(t *testing.T) {
	const printed = "\x1b[01;31m\x1b[Kerror:\x1b[m\x1b(B é [\x1b]8;;https://example.com/é\x07-Wall\x1b]8;;\x1b\\]\r\n1%\r2%\u202e\xff\x1b["
	const want = "error: é [-Wall]\n1%\n2%" + `\u202e\xff\x1b[`
	for size := 1; size <= len(printed); size++ {
		var got strings.Builder
		stream := safe.Stream{Emit: func(text string) error { got.WriteString(safe.Plain(text)); return nil }}
		for piece := range slices.Chunk([]byte(printed), size) {
			_, _ = stream.Write(piece)
		}
		if err := stream.Close(); err != nil || got.String() != want {
			t.Errorf("in pieces of %d bytes: %q, %v", size, &got, err)
		}
	}
}
