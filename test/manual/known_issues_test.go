package manual

import (
	"maps"
	"regexp"
	"slices"
	"testing"
)

var (
	knownBugMark = regexp.MustCompile(`(?m)testkit\.Known(?:Bug|Limit)\(\w+, "([^"]+)"|^(?:# )?known-bug (\S+)`)
	journalLink  = regexp.MustCompile(`\(\.\./journal/bugs/([^)]+)\.md\)`)
)

func TestKnownIssuesAreTheTestsThatAreExpectedToFail(t *testing.T) {
	tree := sourceTree(t)
	marked, listed := map[string]bool{}, map[string]bool{}
	for _, dir := range []string{"internal", "test", "tools"} {
		var files []string
		for _, extension := range []string{".go", ".txtar", ".py", ".sh"} {
			files = append(files, filesUnder(t, tree, dir, extension)...)
		}
		for _, file := range files {
			for _, mark := range knownBugMark.FindAllStringSubmatch(read(t, tree, file), -1) {
				marked[mark[1]+mark[2]] = true
			}
		}
	}
	for _, link := range journalLink.FindAllStringSubmatch(read(t, tree, "docs/known-issues.md"), -1) {
		listed[link[1]] = true
	}
	for _, name := range slices.Sorted(maps.Keys(marked)) {
		if !listed[name] {
			t.Errorf("a test shows %s, but the known issues have no link to journal/bugs/%[1]s.md", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(listed)) {
		if !marked[name] {
			t.Errorf("the known issues list %s, but no test is marked with it", name)
		}
	}
}
