package spool

import (
	"errors"
	"io"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestAWritePastTheLimitLeavesWhatCameBefore(t *testing.T) {
	s := New(t.TempDir(), 4)
	if _, err := io.WriteString(s, "abc"); err != nil {
		t.Fatal(err)
	}
	if _, err := io.WriteString(s, "de"); !errors.Is(err, ErrTooLong) {
		t.Fatalf("got %v", err)
	}
	if got, want := s.Blob().Ref, content.BytesBlob([]byte("abc")).Ref; got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}
