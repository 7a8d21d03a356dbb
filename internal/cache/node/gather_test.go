package node_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestAFarReaderGetsATreeInOneCall(t *testing.T) {
	f := newFarm(t, 5)
	client := f.client(patient)
	client.TakeAsFar()
	absent := content.NewDirectory([]content.Entry{{Name: "absent", Node: content.File(content.Empty, false)}}).Ref
	var bundle content.Bundle
	var chain []content.Ref
	top := absent
	for range 4 {
		directory := content.NewDirectory([]content.Entry{
			{Name: "a", Node: content.Tree(top)}, {Name: "b", Node: content.Tree(top)},
		})
		bundle.Add(content.BytesBlob(directory.Encode()))
		top, chain = directory.Ref, append(chain, directory.Ref)
	}
	_, err := client.Upload(t.Context(), &bundle, slices.Clone(chain))
	check(t, err)
	slices.Reverse(chain)

	eventually(t, "one fetch gives each directory once, and misses only what it asked for", func() bool {
		var got []content.Ref
		err := client.Fetch(content.Gathering(t.Context()), []content.Ref{top}, func(ref content.Ref, _ []byte) error {
			got = append(got, ref)
			return nil
		})
		check(t, err)
		return slices.Equal(got, chain)
	})
	err = client.Fetch(content.Gathering(t.Context()), []content.Ref{absent}, nil)
	if _, missing := errors.AsType[*content.MissingError](err); !missing {
		t.Errorf("a directory that no node has gives %v", err)
	}
}
