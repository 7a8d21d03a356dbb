package download

import (
	"archive/zip"
	"cmp"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"hash"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/mod/module"
	"golang.org/x/mod/sumdb/dirhash"
	modzip "golang.org/x/mod/zip"

	"github.com/quarrylabs/quarry/internal/step"
)

func newHash(kind step.Hash) hash.Hash {
	if kind == step.SHA512 {
		return sha512.New()
	}
	return sha256.New()
}

// unpackModule writes nothing until the archive has the right hash. That covers the files' names, each of which
// begins with the module's path and version.
func unpackModule(archive, dir string, request Request) error {
	// No archive has the hash of a lone go.mod, since its name lacks that beginning.
	alone, err := dirhash.Hash1([]string{"go.mod"}, func(string) (io.ReadCloser, error) { return os.Open(archive) })
	if err != nil {
		return err
	} else if alone == request.Integrity.String() {
		return cmp.Or(os.Mkdir(dir, 0o777), os.Rename(archive, filepath.Join(dir, "go.mod")))
	}
	version, err := readModule(archive, request.MaxBytes)
	if errors.Is(err, zip.ErrFormat) {
		return refusef("it gave no sound archive of a module, and as a go.mod it is %s", alone)
	}
	if err == nil {
		_, err = modzip.CheckZip(version, archive) // which bounds what the hash reads
	}
	var got string
	if err == nil {
		got, err = dirhash.HashZip(archive, dirhash.Hash1)
	}
	if err != nil {
		return refusef("it gave no sound archive of a module: %v", err)
	} else if got != request.Integrity.String() {
		return refusef("it gave %s", got)
	}
	return modzip.Unzip(dir, version, archive)
}

// readModule returns the module that an archive's first file names.
func readModule(archive string, maxBytes int64) (module.Version, error) {
	reader, err := zip.OpenReader(archive)
	if err != nil {
		return module.Version{}, err
	}
	defer reader.Close()
	if len(reader.File) == 0 {
		return module.Version{}, refusef("it is empty")
	}
	left := uint64(maxBytes)
	for _, file := range reader.File {
		if file.UncompressedSize64 > left {
			return module.Version{}, refusef("its files are larger than the %d bytes of the builder's step_disk_bytes", maxBytes)
		}
		left -= file.UncompressedSize64
	}
	path, rest, _ := strings.Cut(reader.File[0].Name, "@")
	version, _, _ := strings.Cut(rest, "/")
	return module.Version{Path: path, Version: version}, nil
}
