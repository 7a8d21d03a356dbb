package gateway

import (
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// enclosedBytes bounds what the leader holds of an action's inputs.
const enclosedBytes = 4 << 10

// An arrival is a small blob that a client has uploaded lately.
type arrival struct {
	data     []byte
	enclosed atomic.Bool // in some action, so builders may have it
}

// enclose returns the top of a tree, as far as it is new. Nearly every action has a root of its own, and a builder
// would fetch it in one round trip for each level.
func (b *blobs) enclose(root content.Ref) (all []string) {
	room := enclosedBytes
	for queue := []content.Entry{{Node: content.Tree(root)}}; len(queue) > 0; queue = queue[1:] {
		known, ok := b.recent.Get(queue[0].Digest)
		if !ok || len(known.data) > room || !b.isStamped(queue[0].Ref) || known.enclosed.Swap(true) {
			continue
		}
		if all, room = append(all, string(known.data)), room-len(known.data); queue[0].Kind == content.KindDirectory {
			if directory, err := content.DecodeDirectory(known.data); err == nil { // or else the builder refuses it
				queue = append(queue, directory.Entries...)
			}
		}
	}
	return all
}

// takeListing counts the outputs of a run that ended in an epoch, or later, as stamped.
// The ledger has taken its receipts.
func (b *blobs) takeListing(answer *wire.ActionAnswer, epoch uint64) {
	recorded := content.Find(wire.ToOutputs(answer.GetEntry().GetOutputs()), step.ActionOutputs)
	if recorded == nil || recorded.Size == 0 || recorded.Ref != content.RefOf(answer.GetListing()) {
		return // another run's result may have won
	}
	if listing, err := content.DecodeDirectory(answer.GetListing()); err == nil {
		b.recent.Add(recorded.Digest, &arrival{data: answer.GetListing()})
		for _, ref := range append(listing.Below(), recorded.Ref) {
			b.stamped.Replace(ref.Digest, stamp{ref.Size, epoch})
		}
	}
}
