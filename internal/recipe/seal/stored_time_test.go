package seal

import (
	"context"
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// A datingStore notes the terms on which each blob was retained.
type datingStore struct {
	contenttest.Store
	terms map[content.Ref]content.Terms
}

func (s *datingStore) Retain(ctx context.Context, refs []content.Ref) ([]content.Receipt, []content.Ref, error) {
	for _, ref := range refs {
		s.terms[ref] = content.TermsOf(ctx)
	}
	return s.Store.Retain(ctx, refs)
}

func TestABriefBuildKeepsStoredContentForTheRetentionTime(t *testing.T) {
	store, compiler := &datingStore{terms: map[content.Ref]content.Terms{}}, []byte("a compiler")
	store.Put(compiler)
	stored := content.File(content.RefOf(compiler), false)
	text := fmt.Sprintf(`{"outputs":{"cc":%q}}`, recipe.FormatStored(stored))
	sealer := NewSealer(memoryFiles{"build.json": text}, new(content.Bundle))
	sealer.TakesStored = true
	if _, _, err := sealer.Seal(t.Context(), "build.json"); err != nil {
		t.Fatal(err)
	}
	_, err := sealer.Retain(content.WithTerms(t.Context(), content.Terms{User: "ci", Backdate: 3}), store)
	if got := store.terms[stored.Ref]; err != nil || got != (content.Terms{User: "ci"}) {
		t.Errorf("it was retained on the terms %+v (%v)", got, err)
	}
}
