package trust

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
)

// KeyLineBytes is the length of a private key's first line in PEM text. That line is in no other key.
const KeyLineBytes = 64

// KeyLineStarts are how that line begins for Ed25519 and for P-256.
var KeyLineStarts = [][]byte{[]byte("MC4CAQAwBQYDK2VwBCIE"), []byte("MIGHAgEAMBMGByqGSM49")}

// A KeyMark tells a private key when it is seen, and gives none of it away.
type KeyMark string

// MarkOf returns the mark of the key that has this first line.
func MarkOf(line []byte) KeyMark { return KeyMark(fmt.Sprintf("%x", sha256.Sum256(line))) }

// KeyMarks returns those of the key in use and of its key for gateways. An invalid credential has none.
func (c Credential) KeyMarks() (marks []KeyMark) {
	h, err := c.holder()
	if err != nil {
		return nil
	}
	own := h.own.Load()
	keys := []any{own.PrivateKey}
	if derived, err := deriveP256(own); err == nil {
		keys = append(keys, derived)
	}
	for _, key := range keys {
		if der, err := x509.MarshalPKCS8PrivateKey(key); err == nil {
			marks = append(marks, MarkOf(base64.StdEncoding.AppendEncode(nil, der)[:KeyLineBytes]))
		}
	}
	return marks
}
