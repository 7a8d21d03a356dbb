package dispatcher

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/route"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A lease's token proves to any later epoch that its builder was given that step. Builders send it back,
// so it also carries the key of the step's command, which names the step's cell.

const workspaceLeaseDomain = "quarry workspace lease 1\n"

// token covers all that says where in the ledger a result may go. The key follows it, unless that is 0.
func (ls *leaseKeeper) token(builder string, key taskKey, families []content.Digest, routed route.Key) []byte {
	id := key.id
	if len(families) > 0 || key.against != (step.ID{}) {
		all := slices.Concat(wire.FromDigests(families)...)
		id = content.Sum(slices.Concat([]byte(workspaceLeaseDomain), key.id[:], key.against[:], all))
	}
	ls.signer.Reset()
	ls.signer.Write(append(id[:], builder...))
	if routed == 0 {
		return ls.signer.Sum(nil)
	}
	suffix := binary.BigEndian.AppendUint64([]byte{0}, uint64(routed)) // no builder's name has that first byte
	ls.signer.Write(suffix)
	return append(ls.signer.Sum(make([]byte, 0, sha256.Size+len(suffix))), suffix[1:]...)
}

// routeOf returns the key in a lease's token, or 0. It checks nothing.
func routeOf(lease *wire.Lease) route.Key {
	if token := lease.GetToken(); len(token) == sha256.Size+8 {
		return route.Key(binary.BigEndian.Uint64(token[sha256.Size:]))
	}
	return 0
}

// routeOf returns the key of t's command, or 0 if that is unknown.
func (ep *epoch) routeOf(t *task) route.Key {
	if t.route == 0 && t.spec != nil {
		t.route = route.Of(t.spec.Command)
	}
	return t.route
}
