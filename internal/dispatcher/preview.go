package dispatcher

import (
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// leastPreviewBytes is a first page that has, or lists, hundreds of steps. Small recipes come by the thousand, and
// are better fetched together.
const leastPreviewBytes = 16 << 10

// preview lets the builds that wait for t fetch its first large recipe while its result is recorded.
func (rc *recorder) preview(t *task, success *wire.Success) {
	for _, output := range success.GetOutputs() {
		if content.Kind(output.GetKind()) != content.KindRecipe || output.GetSize() < leastPreviewBytes {
			continue
		}
		recipe := content.Ref{Digest: wire.ToDigest(output.GetDigest()), Size: output.GetSize()}
		preview := step.Preview{ID: t.id, Recipe: recipe}
		for b := range t.builds {
			rc.effects.Previews = append(rc.effects.Previews, message.Preview{Build: b.id, Preview: preview})
		}
		return
	}
}
