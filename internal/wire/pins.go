package wire

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
)

// MaxPins bounds the pins of a cluster, whose leader stamps all that they keep a few times in each retention time.
const MaxPins = 10_000

// PinOf returns a pin of stored content.
func PinOf(node content.Node) *Pin {
	return &Pin{Content: FromOutputs([]content.Entry{{Node: node}})[0]}
}

// Node returns the content of a pin that has no build.
func (p *Pin) Node() content.Node { return toNode(p.GetContent()) }

// KeepsAs reports whether two pins are of the same build or content.
func (p *Pin) KeepsAs(other *Pin) bool {
	return p.GetBuild() == other.GetBuild() && proto.Equal(p.GetContent(), other.GetContent())
}

// ListOf returns the pin's list for a build, or nil.
func (p *Pin) ListOf(build *Build) *KeptList {
	for _, list := range p.GetLists() {
		if list.GetBuildIndex() == build.GetAcceptedIndex() {
			return list
		}
	}
	return nil
}

// Command returns the one that the build is a part of, or nil.
func (b *Build) Command() *PinnedCommand {
	if role := PartRoleOf(b.GetLabels()); role.IsPart {
		return &PinnedCommand{User: b.GetRequest().GetUser(), First: cmp.Or(role.First, b.GetId())}
	}
	return nil
}
