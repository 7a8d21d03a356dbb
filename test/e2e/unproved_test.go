package e2e_test

import (
	"io"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestAListingWarnsOfADirectoryThatADeadNodeMayComplete(t *testing.T) {
	t.Parallel()
	w, id, _ := cancelledBesideADeadNode(t, func(gate *harness.Gate) recipe {
		return only(shell(gate.Then("mkdir out; echo a >out/a"), nil))
	})
	member := content.Entry{Name: "a", Node: content.File(content.RefOf([]byte("a\n")), false)}
	top, err := content.NewDirectory([]content.Entry{member}).Blob().Open()
	harness.Check(t, err)
	text, err := io.ReadAll(top)
	harness.Check(t, err)
	put(t, w, w.Write("top", string(text))) // so only what lies below is gone
	contains(t, "the warning", w.JSON(0, "steps", id).Stderr, "may be gone")
}
