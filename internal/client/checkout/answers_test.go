package checkout

import "testing"

func TestAWordIsFoundWhereverItLiesInALargeRecipe(t *testing.T) {
	const word = "word"
	data := make([]byte, 2*searchedBytes+1)
	for _, at := range []int{0, searchedBytes - len(word), searchedBytes - 1, searchedBytes, len(data) - len(word)} {
		copy(data[at:], word)
		if !mentions(data, word) {
			t.Errorf("it is not found at %d", at)
		}
		if data[at] = 0; mentions(data, word) {
			t.Errorf("a part of it is found at %d", at)
		}
		clear(data)
	}
}
