package client

import (
	"errors"
	"io"
	"strings"
	"testing"
)

func TestAKeyIsFoundHoweverReadsCutIt(t *testing.T) {
	key := strings.Repeat("key/", keyLineBytes/4)
	text := strings.Repeat("-", 100) + key + "-"
	for size := 1; size <= len(text); size++ {
		search := &keySearch{ReadCloser: io.NopCloser(strings.NewReader(text)), keys: [][]byte{[]byte(key)}}
		var err error
		for err == nil {
			_, err = search.Read(make([]byte, size))
		}
		if !errors.Is(err, errHasKey) {
			t.Errorf("reads of %d bytes end with %v", size, err)
		}
	}
}
