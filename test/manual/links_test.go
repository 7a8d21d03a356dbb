package manual

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	localLink   = regexp.MustCompile(`\]\(([^):#]*)#?([^):]*)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor = regexp.MustCompile(`[^a-z0-9_ -]`)
)

func TestLinksLeadSomewhere(t *testing.T) {
	tree := sourceTree(t)
	others := []string{"README.md", "CHANGELOG.md", "examples/README.md", "journal/README.md", "journal/bugs/README.md"}
	pages := slices.Concat(filesUnder(t, tree, "docs", ".md"), filesUnder(t, tree, "journal/bugs/parts", ".md"), others)
	for _, page := range pages {
		for _, link := range localLink.FindAllStringSubmatch(read(t, tree, page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = path.Join(path.Dir(page), link[1])
			}
			if _, err := fs.Stat(tree, target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && !slices.Contains(anchors(read(t, tree, target)), anchor) {
				t.Errorf("%s: %s has no heading #%s", page, target, anchor)
			}
		}
	}
}

func TestReadmeLinksEveryPage(t *testing.T) {
	tree := sourceTree(t)
	readme := read(t, tree, "README.md")
	for _, page := range filesUnder(t, tree, "docs", ".md") {
		if !strings.Contains(readme, "("+page+")") {
			t.Errorf("README.md has no link to %s", page)
		}
	}
}

func anchors(text string) (all []string) {
	for _, title := range heading.FindAllStringSubmatch(text, -1) {
		all = append(all, strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-"))
	}
	return all
}
