package recipe

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
)

// ProgramReference stands for the program that seals a submitted recipe, so that a generator can run it.
const ProgramReference = "quarry:program"

// GitReference comes before a local directory, and stands for git's answers about it. See package git/answers.
const GitReference = "quarry:git:"

// NoGitReference stands for an empty directory. With it, a recipe says that its project is to find no .git.
const NoGitReference = "quarry:no-git"

// GitRemedy says how a recipe of an earlier "quarry init" comes to have one of those.
const GitRemedy = `In the recipe's generator, change the line
  "project": "./",
to
  "project": "./", ".": "` + GitReference + `./",
and begin its "run" with "./quarry", "--with-git".
To build as from an archive, only add ".": "` + NoGitReference + `" to that line.
Or remove the recipe, and run "quarry init" again`

const executableKind = "executable"

// FormatStored returns the reference to a file or directory that the cluster holds: KIND:SIZE:DIGEST.
// It says all that a sealed recipe does, so sealing needs no cluster.
func FormatStored(node content.Node) string {
	kind := node.Kind.String()
	if node.Executable {
		kind = executableKind
	}
	return fmt.Sprintf("%s:%d:%s", kind, node.Size, node.Digest)
}

// ParseStored reads what FormatStored returns.
func ParseStored(text string) (node content.Node, ok bool) {
	kind, rest, _ := strings.Cut(text, ":")
	most := int64(content.MaxBlobBytes)
	switch kind {
	case content.KindDirectory.String():
		node.Kind, most = content.KindDirectory, content.MaxDirectoryBytes
	case content.KindFile.String(), executableKind:
		node.Kind, node.Executable = content.KindFile, kind == executableKind
	default:
		return node, false
	}
	size, digest, _ := strings.Cut(rest, ":")
	// A part that does not parse will not format as it was written.
	node.Size, _ = strconv.ParseInt(size, 10, 64)
	node.Digest, _ = content.ParseDigest(digest)
	return node, 0 <= node.Size && node.Size <= most && FormatStored(node) == text
}
