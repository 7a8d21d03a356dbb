package vendoring

import (
	"path/filepath"
	"slices"
	"testing"
)

func TestAModuleKeepsWhatItsPackagesMayEmbed(t *testing.T) {
	root := t.TempDir()
	for name, text := range map[string]string{
		"go.mod": "module a.test/m", "m.go": "package m", "m_test.go": "package m\n//go:embed m.go",
		"gen/gen.go": "package gen\n//go:embed templates", "gen/templates/deep/a_test.go": "package a",
	} {
		if err := writeFile(filepath.Join(root, name), []byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	var got []string
	err := walkModule(root, func(file string) { got = append(got, file) })
	slices.Sort(got)
	if want := []string{"gen/gen.go", "gen/templates/deep/a_test.go", "m.go"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v and %v, want %v", got, err, want)
	}
}
