// Package content defines what Quarry stores: blobs named by their SHA-256,
// and the Merkle directories that arrange them into trees. It does no I/O.
package content

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
)

const digestPrefix = "sha256:"

// A Digest is the SHA-256 of a blob's bytes.
type Digest [sha256.Size]byte

// Sum returns the digest of data.
func Sum(data []byte) Digest { return sha256.Sum256(data) }

// ParseDigest reads the form that String writes.
func ParseDigest(text string) (Digest, error) {
	digits, prefixed := strings.CutPrefix(text, digestPrefix)
	raw, err := hex.DecodeString(digits)
	if !prefixed || err != nil || len(raw) != sha256.Size {
		return Digest{}, fmt.Errorf("%q is not a digest: want %q and 64 hex digits", text, digestPrefix)
	}
	return Digest(raw), nil
}

func (d Digest) String() string { return digestPrefix + d.Hex() }

// Hex returns the 64 digits without the prefix.
func (d Digest) Hex() string { return hex.EncodeToString(d[:]) }

// Compare orders digests by their bytes.
func (d Digest) Compare(other Digest) int { return bytes.Compare(d[:], other[:]) }

// A Ref names a blob and says how long it is.
type Ref struct {
	Digest Digest
	Size   int64
}

// RefOf returns the Ref of data.
func RefOf(data []byte) Ref { return Ref{Sum(data), int64(len(data))} }

// Empty is the blob of no bytes: both the empty file and the empty directory.
// Every store holds it without being given it.
var Empty = RefOf(nil)
