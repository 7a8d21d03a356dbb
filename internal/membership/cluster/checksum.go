package cluster

import (
	"encoding/json"
	"errors"

	"github.com/quarrylabs/quarry/internal/content"
)

// A Checksum guards what a node keeps of the ledger's word, which nothing would correct while the
// ledger has no news. It is empty in the files of earlier releases.
type Checksum string

// ChecksumOf returns the checksum of a value's JSON form.
func ChecksumOf[T any](value T) Checksum {
	data, _ := json.Marshal(value) // one that has no such form cannot be written either
	return Checksum(content.Sum(data).String())
}

// Compare returns an error if a stored checksum is not that of the value stored with it.
func (c Checksum) Compare(actual Checksum) error {
	if c != "" && c != actual {
		return errors.New("the file is damaged")
	}
	return nil
}
