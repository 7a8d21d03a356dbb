package wire

import (
	"fmt"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

const (
	// MinCommitDigits is the shortest start of a commit by which builds are found. It is git's own shortest default.
	MinCommitDigits = 7
	// MaxSourceFileBytes bounds the file of a BuildSource.
	MaxSourceFileBytes = 1024
	commitLabel        = "commit="
)

var commitDigits = lazy.Regexp(fmt.Sprintf(`^[0-9a-f]{%d,64}$`, MinCommitDigits))

// CheckCommit says why a text is neither empty, nor a commit, nor enough of the start of one. Or it returns nil.
func CheckCommit(text string) error {
	if text != "" && !commitDigits().MatchString(text) {
		return fmt.Errorf("%.80q is not a commit: give its first %d hexadecimal digits or more", text, MinCommitDigits)
	}
	return nil
}

// CommitsOf returns the commit that a build's client found, and the one in its label, as far as it has them.
// They differ if CI builds a merge that it has made itself.
func CommitsOf(source *BuildSource, labels []string) (commits []string) {
	if source.GetCommit() != "" {
		commits = append(commits, source.GetCommit())
	}
	for _, label := range labels {
		if commit, found := strings.CutPrefix(label, commitLabel); found {
			commits = append(commits, strings.ToLower(commit))
		}
	}
	return commits
}
