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
	const want = "be42504ec98d0cb79ea69aa585b57ca845373d2ca180a0a5009d959eb2b7b8b3"
	if got := content.Sum(fmt.Append(nil, ids)).Hex(); got != want {
		t.Errorf("the identities %v have the sum %s", ids, got)
	}
}
