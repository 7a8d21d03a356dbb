package scheduler

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// sentLists are the long parts of the last outlook for one gateway. Sent whole each time, they would fill a slow link.
type sentLists struct {
	mu      sync.Mutex
	digest  []byte
	roots   []content.Entry // sorted by name
	revoked trust.Revocations
}

// tell puts into an outlook what a gateway lacks, given the digest of the lists that it has.
func (l *sentLists) tell(o *wire.ClusterOutlook, has []byte, roots []content.Entry, revoked trust.Revocations) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if o.Lists = l.digest; l.digest == nil || !slices.Equal(roots, l.roots) || !maps.Equal(revoked, l.revoked) {
		o.Lists = digestOfLists(roots, revoked)
	}
	switch {
	case bytes.Equal(has, o.GetLists()): // perhaps from an earlier leader
		o.Amends = true
	case len(has) > 0 && bytes.Equal(has, l.digest):
		l.amend(o, roots, revoked)
	default:
		o.Roots, o.Revocations = wire.FromOutputs(roots), revoked
	}
	l.digest, l.roots, l.revoked = o.GetLists(), roots, maps.Clone(revoked)
}

func (l *sentLists) amend(o *wire.ClusterOutlook, roots []content.Entry, revoked trust.Revocations) {
	o.Amends = true
	o.Roots = wire.FromOutputs(slices.DeleteFunc(slices.Clone(roots), func(root content.Entry) bool {
		sent := content.Find(l.roots, root.Name)
		return sent != nil && *sent == root.Node
	}))
	for _, sent := range l.roots {
		if content.Find(roots, sent.Name) == nil {
			o.Unpinned = append(o.Unpinned, []byte(sent.Name))
		}
	}
	o.Revocations = maps.Clone(revoked) // a process forgets none
	maps.DeleteFunc(o.GetRevocations(), func(name string, generation uint64) bool { return l.revoked[name] == generation })
}

func digestOfLists(roots []content.Entry, revoked map[string]uint64) []byte {
	text := fmt.Appendf(nil, "%#v", revoked) // in the order of its keys
	for _, root := range roots {
		text = fmt.Appendf(text, "%q %s %d", root.Name, root.Digest, root.Size)
	}
	digest := sha256.Sum256(text)
	return digest[:]
}
