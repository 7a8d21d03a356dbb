package enclosed

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

type emptyStore struct{ content.Store }

func (emptyStore) Fetch(_ context.Context, refs []content.Ref, _ func(content.Ref, []byte) error) error {
	return &content.MissingError{Refs: refs}
}

func TestOnlyWhatIsNotEnclosedIsFetched(t *testing.T) {
	command := &step.Command{Traits: step.Traits{Action: &step.Action{Enclosed: []string{"near", "unwanted"}}}}
	ctx := With(t.Context(), &step.Task{Command: command.Encode()})
	near, far := content.BytesBlob([]byte("near")).Ref, content.BytesBlob([]byte("far")).Ref
	resized := content.Ref{Digest: near.Digest, Size: 1}
	var got []string
	err := Store{emptyStore{}}.Fetch(ctx, []content.Ref{near, far, near, resized}, func(_ content.Ref, b []byte) error {
		got = append(got, string(b))
		return nil
	})
	missing, some := errors.AsType[*content.MissingError](err)
	if !some || !slices.Equal(missing.Refs, []content.Ref{far, resized}) || !slices.Equal(got, []string{"near"}) {
		t.Fatalf("got %q, %v", got, err)
	}
}
