package toolchain

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func FuzzDamageToAnArtifactIsNoticed(f *testing.F) {
	f.Add(uint64(1), uint16(100), uint16(3))
	f.Add(uint64(2), uint16(0), uint16(12))
	f.Add(uint64(3), uint16(999), uint16(1000))
	for at := range uint16(101) { // each byte of one that compresses
		f.Add(uint64(4), uint16(69), at)
	}
	f.Fuzz(func(t *testing.T, key uint64, extra, at uint16) {
		data := Artifact(key, 32+int(extra))
		if got, err := Meaning(data); got != key || err != nil {
			t.Fatalf("a whole artifact means %d, %v", got, err)
		}
		place := int(at) % len(data)
		flipped := bytes.Clone(data)
		flipped[place] ^= 1
		for _, damaged := range [][]byte{flipped, data[:place]} {
			if got, err := Meaning(damaged); err == nil && got == key && key != 0 {
				t.Errorf("damage at byte %d of %d went unnoticed", place, len(data))
			}
		}
	})
}

func TestBadArgumentsWriteNothing(t *testing.T) {
	for _, args := range [][]string{
		nil, {"configure"}, {"compile", "soon", "out=64"}, {"compile", "0s", "out"},
		{"compile", "0s", "out=-1"}, {"schema", "v2,1,1,1", "area"},
	} {
		dir := t.TempDir()
		if err := Run(dir, args); err == nil {
			t.Errorf("%q succeeded", args)
		}
		if _, err := os.Stat(filepath.Join(dir, "out")); err == nil {
			t.Errorf("%q wrote an output", args)
		}
	}
}
