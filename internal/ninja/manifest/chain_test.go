package manifest

import (
	"fmt"
	"strings"
	"testing"
)

func TestAChainOfEdgesHasALimit(t *testing.T) {
	var text strings.Builder
	for i := range MaxChain + 1 {
		fmt.Fprintf(&text, "build n%d: phony n%d\n", i+1, i)
	}
	g := mustLoad(t, text.String())
	at := func(i int) *Node { return g.Node(fmt.Sprint("n", i)) }
	if _, err := g.Needed([]*Node{at(MaxChain)}); err != nil {
		t.Error(err)
	}
	for _, targets := range [][]*Node{{at(MaxChain + 1)}, {at(MaxChain / 2), at(MaxChain + 1)}} {
		if _, err := g.Needed(targets); err == nil || !strings.Contains(err.Error(), "chain of more than") {
			t.Errorf("got %v", err)
		}
	}
}
