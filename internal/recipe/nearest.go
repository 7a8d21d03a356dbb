package recipe

import (
	"fmt"
	"strings"
)

// Longer names get no suggestion, and no suggestion is more than maxEdits away:
// a search among millions of candidates stays quick.
const (
	maxSuggestedBytes = 256
	maxEdits          = 3
)

// Nearest returns the candidate that name most likely misspells, or "" if none
// is close. Case is ignored. Of equally close candidates the least wins.
func Nearest(name string, candidates []string) string {
	if len(name) > maxSuggestedBytes {
		return ""
	}
	name = strings.ToLower(name)
	best, limit := "", min(1+len(name)/4, maxEdits)
	for _, candidate := range candidates {
		edits := distance(name, strings.ToLower(candidate), limit)
		if edits < limit || (edits == limit && (best == "" || candidate < best)) {
			best, limit = candidate, edits
		}
	}
	return best
}

// Suggest returns a question to append to a message about an unknown name, or "".
func Suggest(name string, candidates []string) string {
	if nearest := Nearest(name, candidates); nearest != "" {
		return fmt.Sprintf("; did you mean %q?", nearest)
	}
	return ""
}

// distance counts the insertions, deletions, replacements and swaps of
// neighbours that turn a into b. Past limit, it returns limit+1.
func distance(a, b string, limit int) int {
	for a != "" && b != "" && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	switch {
	case a == "" || b == "":
		return min(len(a)+len(b), limit+1)
	case limit == 0 || len(a) > len(b)+limit || len(b) > len(a)+limit:
		return limit + 1
	}
	rest := min(distance(a[1:], b[1:], limit-1), distance(a[1:], b, limit-1), distance(a, b[1:], limit-1))
	if len(a) > 1 && len(b) > 1 && a[0] == b[1] && a[1] == b[0] {
		rest = min(rest, distance(a[2:], b[2:], limit-1))
	}
	return 1 + rest
}
