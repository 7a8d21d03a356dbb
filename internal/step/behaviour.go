package step

import "github.com/quarrylabs/quarry/internal/content"

// Behaviour is the version of what a builder shows a step, observes of it, and takes for a sound run.
// Raise it with any change to those: no result of an earlier version is then a hit. The golden test in
// builder/execute holds it to what a step sees. It was 0 before there was a stamp.
const Behaviour = 11

// LastBehaviour is that of the last release, whose builders may still join.
const LastBehaviour = 10

// BehaviourAt has the behaviour that came with each protocol. A cluster that takes the protocol gets that as its Floor,
// so this is a rule of the ledger, and a released row never changes.
var BehaviourAt = map[int]int{9: 9, 10: 10, 11: 11}

// An image's digest ends with a stamp: this mark, and then the version in one byte.
// From version 3 on, the bytes before the mark stand for the builder's limits.
const (
	stampMark = "\xbe\x4a\x71\x0e\x5e\xed\x00"
	stampAt   = len(content.Digest{}) - len(stampMark) - 1
	limitsAt  = stampAt - 4
)

// StampImage turns the digest of the system directories into an image of this version.
// A build's record holds its images, so an old build keeps the identities that it had.
func StampImage(system content.Digest) content.Digest {
	clear(system[limitsAt:stampAt])
	copy(system[stampAt:], stampMark)
	system[len(system)-1] = Behaviour
	return system
}

// StampLimits adds to a stamp the limits that every step of a builder inherits, even one with its own root.
func StampLimits(image content.Digest, limits string) content.Digest {
	sum := content.Sum([]byte(limits))
	copy(image[limitsAt:stampAt], sum[:])
	return image
}

// BehaviourOf returns the version of the builders that have an image.
func BehaviourOf(image content.Digest) int {
	if string(image[stampAt:len(image)-1]) != stampMark {
		return 0
	}
	return int(image[len(image)-1])
}

// WithoutSystem leaves of an image what matters to a step with its own root: the stamp, if there is one.
func WithoutSystem(image content.Digest) (stamp content.Digest) {
	if version := BehaviourOf(image); version >= 3 {
		copy(stamp[limitsAt:], image[limitsAt:])
	} else if version > 0 {
		copy(stamp[stampAt:], image[stampAt:])
	}
	return stamp
}
