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

// In an artifact that compresses, most phrases are among a few common ones.
const phraseBytes, commonPhrases, rareShare = 16, 64, 8

// word returns 8 bytes of an artifact.
func word(key uint64, size, offset int) uint64 {
	at := uint64(offset)
	if plan.Compresses(size) {
		at = phrase(key, at/phraseBytes) + at%phraseBytes
	}
	return plan.Mix(key + at)
}

// phrase returns the offset, in an artifact of noise, of the nth phrase of one that compresses.
func phrase(key, n uint64) uint64 {
	choice := plan.Mix(^key + n)
	common := choice / rareShare % commonPhrases
	if choice%rareShare != 0 {
		n = common
	}
	return n * phraseBytes
}

// soundPhrases returns how far the phrases of an artifact that compresses are right, from the start of one.
// It is word's rule at half the cost, which the step that packs 330 MB needs to stay within its time.
func soundPhrases(key uint64, data []byte, at int) int {
	for ; at+phraseBytes <= len(data); at += phraseBytes {
		seed, words := key+phrase(key, uint64(at)/phraseBytes), data[at:at+phraseBytes]
		if binary.LittleEndian.Uint64(words) != plan.Mix(seed) ||
			binary.LittleEndian.Uint64(words[8:]) != plan.Mix(seed+8) {
			break
		}
	}
	return at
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

// Meaning returns all that a file contributes to a step's outputs. It checks every byte of an artifact.
func Meaning(data []byte) (uint64, error) {
	if !bytes.HasPrefix(data, []byte(magic)) {
		return SourceMeaning(data), nil
	}
	if len(data) < headerSize || binary.LittleEndian.Uint64(data[headerSize-8:]) != uint64(len(data)) {
		return 0, errDamaged
	}
	key, at := binary.LittleEndian.Uint64(data[len(magic):]), headerSize
	if plan.Compresses(len(data)) && at+8 <= len(data) &&
		binary.LittleEndian.Uint64(data[at:]) == word(key, len(data), at) { // the header ends half way through a phrase
		at = soundPhrases(key, data, at+8)
	}
	for ; at+8 <= len(data) && binary.LittleEndian.Uint64(data[at:]) == word(key, len(data), at); at += 8 {
	}
	if !bytes.HasPrefix(binary.LittleEndian.AppendUint64(nil, word(key, len(data), at)), data[at:]) {
		return 0, errDamaged
	}
	return key, nil
}
