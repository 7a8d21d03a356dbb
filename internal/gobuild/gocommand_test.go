package gobuild

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAListDoesNotDependOnTheAgeOfFiles(t *testing.T) {
	for _, age := range []time.Duration{-time.Hour, time.Hour} {
		dir, written := t.TempDir(), time.Now().Add(-age)
		for name, text := range map[string]string{"go.mod": "module m\n", "a.go": "package a\n", "a_plan9.go": "broken"} {
			file := filepath.Join(dir, name)
			if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
				t.Fatal(err)
			} else if err := os.Chtimes(file, written, written); err != nil {
				t.Fatal(err)
			}
		}
		packages, err := goCommand{program: "go", dir: dir}.list(t.Context(), ".")
		if err != nil || len(packages) != 1 {
			t.Fatalf("got %v and %v", packages, err)
		} else if problem := packages[0].problem(); problem != "" {
			t.Errorf("with files that are %v old: %s", age, problem)
		}
	}
}
