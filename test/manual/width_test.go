package manual

import (
	"strings"
	"testing"
	"unicode/utf8"
)

// Lower mostWideLines as lines are mended, and never raise it. At zero, the linter lll can take over.
const mostColumns, mostWideLines = 120, 2357

func TestWideLinesOfGoGetNoMore(t *testing.T) {
	tree, wide := sourceTree(t), 0
	for _, dir := range []string{"cmd", "internal", "test", "tools"} {
		for _, file := range filesUnder(t, tree, dir, ".go") {
			if strings.HasSuffix(file, ".pb.go") {
				continue
			}
			for line := range strings.SplitSeq(read(t, tree, file), "\n") {
				if utf8.RuneCountInString(line) > mostColumns {
					wide++
				}
			}
		}
	}
	if wide > mostWideLines {
		t.Errorf("%d lines pass %d columns, and at most %d may; find the new ones with\n"+
			"golangci-lint run --enable-only lll --new-from-rev main", wide, mostColumns, mostWideLines)
	}
}
