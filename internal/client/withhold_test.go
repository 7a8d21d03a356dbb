package client

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

func TestAKeyIsFoundHoweverReadsCutIt(t *testing.T) {
	key := (string(trust.KeyLineStarts[0]) + strings.Repeat("key/", keyLineBytes))[:keyLineBytes]
	marks := []trust.KeyMark{trust.MarkOf([]byte(key))}
	text := strings.Repeat("-", 100) + key + "-"
	for size := 1; size <= len(text); size++ {
		search := &keySearch{ReadCloser: io.NopCloser(strings.NewReader(text)), keys: marks}
		var err error
		for err == nil {
			_, err = search.Read(make([]byte, size))
		}
		if !errors.Is(err, errHasKey) {
			t.Errorf("reads of %d bytes end with %v", size, err)
		}
	}
}
