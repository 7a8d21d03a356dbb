package download

import (
	"archive/zip"
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/mod/module"
	"golang.org/x/mod/sumdb/dirhash"
	modzip "golang.org/x/mod/zip"

	"github.com/quarrylabs/quarry/internal/builder/outputs"
)

// unpackModule writes nothing until the archive has the right hash. That covers the files' names, each of which
// begins with the module's path and version.
func unpackModule(archive, dir string, request Request) (Files, error) {
	// No archive has the hash of a lone go.mod, since its name lacks that beginning.
	alone, files, err := hashFiles([]string{"go.mod"}, "", func(string) (io.ReadCloser, error) { return os.Open(archive) })
	if err != nil {
		return nil, err
	} else if alone == request.Integrity.String() {
		return files, cmp.Or(os.Mkdir(dir, 0o777), os.Rename(archive, filepath.Join(dir, "go.mod")))
	}
	version, got, files, err := readModule(archive, request.MaxBytes)
	switch {
	case errors.Is(err, zip.ErrFormat):
		return nil, refusef("it gave no sound archive of a module, and as a go.mod it is %s", alone)
	case err != nil:
		return nil, refusef("it gave no sound archive of a module: %v", err)
	case got != request.Integrity.String():
		return nil, refusef("it gave %s", got)
	}
	return files, modzip.Unzip(dir, version, archive)
}

// hashFiles returns Go's hash of some files, and their digests from the same reading, by their names without a prefix.
func hashFiles(names []string, prefix string, open func(string) (io.ReadCloser, error)) (string, Files, error) {
	files := Files{}
	sum, err := dirhash.Hash1(names, func(name string) (io.ReadCloser, error) {
		file, err := open(name)
		if err != nil || strings.HasSuffix(name, "/") { // the entry of a directory, which is not unpacked
			return file, err
		}
		hashed := outputs.NewHasher()
		files[strings.TrimPrefix(name, prefix)] = hashed
		return struct {
			io.Reader
			io.Closer
		}{io.TeeReader(file, hashed), file}, nil
	})
	return sum, files, err
}

// readModule returns the module that an archive's first file names, with the archive's hash and files.
func readModule(archive string, maxBytes int64) (version module.Version, sum string, _ Files, _ error) {
	reader, err := zip.OpenReader(archive)
	if err != nil {
		return version, "", nil, err
	}
	defer reader.Close()
	if len(reader.File) == 0 {
		return version, "", nil, refusef("it is empty")
	}
	var names []string
	left, members := uint64(maxBytes), map[string]*zip.File{}
	for _, file := range reader.File {
		if file.UncompressedSize64 > left {
			return version, "", nil, refusef("its files are larger than the %d bytes of the builder's step_disk_bytes", maxBytes)
		}
		left -= file.UncompressedSize64
		names, members[file.Name] = append(names, file.Name), file
	}
	var rest string
	version.Path, rest, _ = strings.Cut(names[0], "@")
	version.Version, _, _ = strings.Cut(rest, "/")
	if _, err := modzip.CheckZip(version, archive); err != nil { // which bounds what the hash reads
		return version, "", nil, err
	}
	sum, files, err := hashFiles(names, version.String()+"/", func(name string) (io.ReadCloser, error) {
		return members[name].Open()
	})
	return version, sum, files, err
}
