package toolchain

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

// An artifact is its magic, key and size, then words that follow from the key.
const (
	magic      = "\x7fFAKEv1\x00"
	headerSize = len(magic) + 16
)

var errDamaged = errors.New("the artifact is damaged")

// Term is what one input adds to the sum from which a step's outputs follow. A sum has no order, so
// the terms of a set of headers can be added up once for all the steps that include it.
func Term(pathHash, meaning uint64) uint64 { return plan.Mix(pathHash + plan.Mix(meaning)) }

// Key is the meaning of the artifact that a step writes at a path, given the sum of its inputs' terms.
func Key(pathHash, sum uint64) uint64 { return plan.Mix(pathHash ^ plan.Mix(sum)) }

// Artifact returns the bytes of an output. size is at least plan.MinSize.
func Artifact(key uint64, size int) []byte {
	data := append(make([]byte, 0, size+8), magic...)
	data = binary.LittleEndian.AppendUint64(data, key)
	data = binary.LittleEndian.AppendUint64(data, uint64(size))
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, word(key, size, len(data)))
	}
	return data[:size]
}

// word returns 8 bytes of an artifact. In one that compresses, most phrases of 16 bytes are among a few common ones.
func word(key uint64, size, offset int) uint64 {
	const phraseBytes, commonPhrases, rareShare = 16, 64, 8
	if plan.Compresses(size) {
		if choice := plan.Mix(^key + uint64(offset/phraseBytes)); choice%rareShare != 0 {
			offset = int(choice/rareShare%commonPhrases)*phraseBytes + offset%phraseBytes
		}
	}
	return plan.Mix(key + uint64(offset))
}

// SourceMeaning is a hash of the lines that are not comments.
func SourceMeaning(source []byte) uint64 {
	var sum uint32
	var length uint64
	for line := range bytes.Lines(source) {
		if !bytes.HasPrefix(line, []byte("//")) {
			sum = crc32.Update(sum, crc32.IEEETable, line)
			length += uint64(len(line))
		}
	}
	return length<<32 | uint64(sum)
}

// meaning returns all that a file contributes to a step's outputs. It checks every byte of an artifact.
func meaning(data []byte) (uint64, error) {
	if !bytes.HasPrefix(data, []byte(magic)) {
		return SourceMeaning(data), nil
	}
	if len(data) < headerSize || binary.LittleEndian.Uint64(data[headerSize-8:]) != uint64(len(data)) {
		return 0, errDamaged
	}
	key, at := binary.LittleEndian.Uint64(data[len(magic):]), headerSize
	for ; at+8 <= len(data) && binary.LittleEndian.Uint64(data[at:]) == word(key, len(data), at); at += 8 {
	}
	if !bytes.HasPrefix(binary.LittleEndian.AppendUint64(nil, word(key, len(data), at)), data[at:]) {
		return 0, errDamaged
	}
	return key, nil
}
