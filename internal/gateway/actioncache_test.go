package gateway

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// With other identities, every action would run again.
func TestTheIdentitiesOfActionsDoNotChange(t *testing.T) {
	image := content.Sum([]byte("image"))
	ids := candidates(content.RefOf([]byte("action")), []*wire.PlatformImage{{Platform: "default", Image: image[:]}},
		[]content.Entry{{Name: "pin", Node: content.Tree(content.RefOf([]byte("root")))}})
	const want = "17713577482fb53e720771defef19510807063211dce69e422fe3d00087ad38a"
	if got := content.Sum(fmt.Append(nil, ids)).Hex(); got != want {
		t.Errorf("the identities %v have the sum %s", ids, got)
	}
}
