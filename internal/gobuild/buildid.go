package gobuild

// This file has the two things that go does to a file without a tool: it appends to an archive, and sets a build ID.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"debug/elf"
	"encoding/base64"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

// spell writes a hash as a part of a build ID.
func spell(sum [sha256.Size]byte) string { return base64.RawURLEncoding.EncodeToString(sum[:15]) }

var archiveID = lazy.Regexp(`\nbuild id "([\w-]{20}/[\w-]{20})"\n`)

// readBuildID returns that of an archive: the hash of its action, a slash, and the hash of its content.
func readBuildID(archive string) (string, error) {
	file, err := os.Open(archive)
	if err != nil {
		return "", err
	}
	defer file.Close()
	head, err := io.ReadAll(io.LimitReader(file, 4096))
	if match := archiveID().FindSubmatch(head); match != nil && err == nil {
		return string(match[1]), nil
	}
	return "", cmp.Or(err, fmt.Errorf("%s has no build ID", archive))
}

// stamp replaces the last part of a build ID, wherever a file has that ID, with the hash of the rest of the file.
func stamp(name, id string) error {
	data, err := os.ReadFile(name)
	if err != nil {
		return err
	}
	var places []int
	for at := 0; ; {
		next := bytes.Index(data[at:], []byte(id))
		if next < 0 {
			break
		}
		places, at = append(places, at+next), at+next+len(id)
		clear(data[at-len(id) : at])
	}
	if program, err := elf.NewFile(bytes.NewReader(data)); err == nil {
		if note := program.Section(".note.gnu.build-id"); note != nil { // the linker derives it from the build ID
			clear(data[note.Offset+16 : note.Offset+note.Size])
		}
	}
	file, err := os.OpenFile(name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	id = path.Dir(id) + "/" + spell(sha256.Sum256(data))
	for _, at := range places {
		_, failed := file.WriteAt([]byte(id), int64(at))
		err = cmp.Or(err, failed)
	}
	return cmp.Or(err, file.Close())
}

// forgetAction blanks the hash of the action in the build ID of an archive. No importer uses it, and without it an edit
// that changes no code runs none of them again.
func forgetAction(archive []byte) []byte {
	id := string(archiveID().FindSubmatch(archive)[1])
	return bytes.ReplaceAll(archive, []byte(id), []byte(strings.Repeat("-", len(path.Dir(id)))+"/"+path.Base(id)))
}

// pack appends files to an archive in the format of ar.
func pack(archive string, files []string) error {
	data, err := os.ReadFile(archive)
	if err != nil {
		return err
	}
	for _, file := range files {
		member, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		name := (path.Base(file) + strings.Repeat(" ", 16))[:16]
		data = append(fmt.Appendf(data, "%s%-12d%-6d%-6d%-8o%-10d`\n", name, 0, 0, 0, 0o644, len(member)), member...)
		data = append(data, make([]byte, len(member)%2)...)
	}
	return os.WriteFile(archive, data, 0o666)
}
