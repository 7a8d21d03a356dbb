package recipe

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func randomContent(random *rand.Rand) content.Node {
	ref := content.Ref{Digest: content.Digest{byte(random.IntN(3))}, Size: 1 << (7 * random.IntN(3))}
	return []content.Node{
		content.File(ref, false), content.File(ref, true),
		{Ref: ref, Kind: content.KindDirectory}, {Ref: ref, Kind: content.KindRecipe},
	}[random.IntN(4)]
}

// randomPage has plain content in its even references.
func randomPage(random *rand.Rand) *Page {
	page := &Page{}
	for i := range 6 {
		dependency := Reference{Step: fmt.Sprint("other", i), Output: "out"}
		if i%2 == 0 {
			dependency = Reference{Content: randomContent(random), Selections: []Selection{{Output: "out"}}}
		}
		page.References = append(page.References, Reference{Content: randomContent(random)}, dependency)
		inputs := []Input{{Path: "a", Reference: random.Int32N(12)}, {Path: "b", Reference: random.Int32N(12)}}
		page.Steps = append(page.Steps, Step{Name: fmt.Sprint("step", i), Inputs: inputs})
	}
	return page
}

func describeTable(t, other *Table) (all []any) {
	for i := range t.Len() {
		all = append(all, t.Name(i), t.Uses(i), t.AppendMounts(nil, i, make([]*content.Node, 2)))
	}
	own := t.Compare(other, func(i, j int) { all = append(all, i, j) })
	for node := range t.Contents() {
		all = append(all, node, slices.Contains(own, node) || slices.Contains(slices.Collect(other.Contents()), node))
	}
	return append(all, t.Page().Append(nil))
}

func TestAVariantIsThePageThatItsBytesSay(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		page := randomPage(random)
		last, err := IndexPage(page.Append(nil))
		if err != nil {
			t.Fatal(err)
		}
		vary := func(data []byte) *Table {
			variant := last.Vary(data)
			if whole, err := IndexPage(data); variant != nil &&
				(err != nil || !reflect.DeepEqual(describeTable(variant, last), describeTable(whole, last))) {
				t.Fatalf("seed %d: %q is misread as a variant (%v)", seed, data, err)
			}
			return variant
		}
		for range 10 {
			page.References[2*random.IntN(6)].Content = randomContent(random)
			data := page.Append(nil)
			for range 20 {
				forged, at := bytes.Clone(data), random.IntN(len(data))
				forged[at] ^= 1 << random.IntN(8)
				vary(forged)
				vary(forged[:at])
				vary(append(forged, 0))
			}
			if last = vary(data); last == nil {
				t.Fatalf("seed %d: an edit to plain content made no variant", seed)
			}
		}
	}
}
