package predict

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/quarrylabs/quarry/internal/ninja/command"
)

func TestAChainOfFilesIsFollowedOnlySoFar(t *testing.T) {
	dir, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	name := func(i int) string { return fmt.Sprint(dir, "/", i, ".so") }
	for i := range maxChain + 10 { // each is both a header and a linker script
		if err := os.WriteFile(name(i), fmt.Appendf(nil, "#include \"%d.so\"\nINPUT(%[1]d.so)\n", i+1), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for job, scan := range map[string]func(*Scanner){
		"compile": func(s *Scanner) { s.Compile(&command.Compiler{Sources: []string{"0.so"}}, nil) },
		"link":    func(s *Scanner) { s.Program("0.so", []string{dir}) },
	} {
		s := NewScanner(dir)
		scan(s)
		found := func(i int) bool {
			return slices.ContainsFunc(s.Found(), func(g Guess) bool { return g.Path == name(i) })
		}
		if !found(maxChain) || found(maxChain+5) {
			t.Errorf("%s: the last within the bound is found: %t, and one past it: %t", job, found(maxChain), found(maxChain+5))
		}
	}
}
