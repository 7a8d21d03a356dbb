package observe

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

const fingerprintDomain = "quarry fingerprint 1\n"

// The byte that begins each answer in a fingerprint. It settles how long the answer is.
const (
	foundNothing    = 'a'
	foundNoParent   = 'p' // the path's parent is not a directory, as it was for the run
	foundFile       = 'f' // and its digest
	foundExecutable = 'x' // and its digest
	foundLink       = 'l' // and its target's digest
	foundUnread     = 'u' // a file, and whether it is executable, and its size or 0
	foundDirectory  = 'd'
	foundNames      = 'n' // and a list of names and kinds
	foundWhole      = 'w' // and the directory's digest
)

// Fingerprint returns a digest of what the record's looks find in the tree at root. It means something only beside the record's
// own digest. If directories that it needs are not at hand, the error is a *content.MissingError: fetch them and call again.
func Fingerprint(record *Record, root content.Ref, directories content.Directories) (content.Digest, error) {
	const flushBytes = 4 << 10
	c := cursor{root: content.Node{Ref: root, Kind: content.KindDirectory}, directories: directories}
	hash := sha256.New()
	answers := append(make([]byte, 0, flushBytes+2*sha256.Size), fingerprintDomain...)
	for _, look := range record.Looks {
		if answers = c.appendAnswer(answers, look); len(answers) >= flushBytes {
			hash.Write(answers)
			answers = answers[:0]
		}
	}
	for _, shaped := range record.Temporary {
		answers = c.appendAlike(answers, shaped)
	}
	if len(c.missing) > 0 {
		return content.Digest{}, &content.MissingError{Refs: c.missing}
	}
	hash.Write(answers)
	return content.Digest(hash.Sum(answers[:0])), nil
}

// A cursor keeps the directories of the last path open, since sorted paths share most of them.
type cursor struct {
	root        content.Node
	directories content.Directories
	levels      []level // from the root down
	missing     []content.Ref
	isMissing   map[content.Digest]bool
}

type level struct {
	prefix  string // of the paths below it
	entries []content.Entry
}

func (c *cursor) appendAnswer(out []byte, look Look) []byte {
	node, hasParent := c.find(look.Path)
	switch {
	case !hasParent:
		return append(out, foundNoParent)
	case node == nil:
		return append(out, foundNothing)
	case node.Kind == content.KindLink:
		return append(append(out, foundLink), node.Digest[:]...)
	case node.Kind != content.KindDirectory && look.Sight.IsGlance():
		return appendUnread(out, node, look.Sight)
	case node.Executable:
		return append(append(out, foundExecutable), node.Digest[:]...)
	case node.Kind != content.KindDirectory:
		return append(append(out, foundFile), node.Digest[:]...)
	case look.Sight == Node || look.Sight.IsGlance():
		return append(out, foundDirectory)
	case look.Sight == Names:
		entries := c.open(node.Ref)
		out = binary.AppendUvarint(append(out, foundNames), uint64(len(entries)))
		for i := range entries {
			out = append(appendText(out, entries[i].Name), byte(entries[i].Kind))
		}
		return out
	}
	return append(append(out, foundWhole), node.Digest[:]...)
}

func appendUnread(out []byte, file *content.Node, sight Sight) []byte {
	var executable byte
	var size uint64
	if file.Executable {
		executable = 1
	}
	if sight == Sized {
		size = uint64(file.Size)
	}
	return binary.AppendUvarint(append(out, foundUnread, executable), size)
}

// find follows no link.
func (c *cursor) find(path string) (node *content.Node, hasParent bool) {
	if path == "." {
		return &c.root, true
	}
	if c.levels == nil {
		const usualDepth = 16
		c.levels = append(make([]level, 0, usualDepth), level{"", c.open(c.root.Ref)})
	}
	for !strings.HasPrefix(path, c.levels[len(c.levels)-1].prefix) {
		c.levels = c.levels[:len(c.levels)-1]
	}
	for {
		top := &c.levels[len(c.levels)-1]
		name, rest, deeper := strings.Cut(path[len(top.prefix):], "/")
		if node = content.Find(top.entries, name); !deeper {
			return node, true
		}
		if node == nil || node.Kind != content.KindDirectory {
			return nil, false
		}
		c.levels = append(c.levels, level{path[:len(path)-len(rest)], c.open(node.Ref)})
	}
}

// open takes a directory that is not at hand for empty, so that one pass finds many such.
func (c *cursor) open(ref content.Ref) []content.Entry {
	if ref == content.Empty {
		return nil
	}
	if directory := c.directories(ref); directory != nil {
		return directory.Entries
	}
	if c.isMissing == nil {
		c.isMissing = map[content.Digest]bool{}
	}
	if !c.isMissing[ref.Digest] {
		c.isMissing[ref.Digest], c.missing = true, append(c.missing, ref)
	}
	return nil
}
