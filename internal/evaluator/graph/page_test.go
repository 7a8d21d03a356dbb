package graph

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// A crowd of builds loads more pages than the Memo holds, before the first has been walked.
func TestAPageInheritsThoughACrowdHasPushedItsSiblingOut(t *testing.T) {
	memo := NewMemo(1 << 20)
	load := func(name, source string) *Page {
		data := (&recipe.Page{
			Steps:      []recipe.Step{{Name: name, Inputs: []recipe.Input{{Path: "in"}}}},
			References: []recipe.Reference{{Content: content.File(content.RefOf([]byte(source)), false)}},
		}).Append(nil)
		w, ref := &WorkingSet{memo: memo}, content.RefOf(data)
		page, err := w.ReadPage(content.Node{Ref: ref, Kind: KindPage}, name, data)
		if err != nil {
			t.Fatal(err)
		}
		w.AddPage(ref.Digest, page)
		return page
	}
	first := load("step", "old")
	for i := range 5000 {
		load(fmt.Sprint(i), "")
	}
	if _, kept := memo.pages.Get(first.ref.Digest); kept {
		t.Fatal("the crowd is too small")
	}
	if first.offer(memo); !load("step", "new").SameShape(first.Table) {
		t.Error("the edited page found no sibling")
	}
}
