package checkout

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
)

func TestAHeadStartServesOnlyTheFirstSealOfItsOwnFile(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	write := func(file, text string) {
		if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(file, source string) {
		t.Helper()
		if snapshot, err := Seal(t.Context(), file); err != nil {
			t.Fatal(err)
		} else if snapshot.Bundle.Get(content.Sum([]byte(source))) == nil {
			t.Errorf("%s was not sealed with the source %q", file, source)
		}
	}
	finishHeadStart := func() {
		begin([]string{"quarry", "build", "a.json^out", "--json"})
		if _, err := headStart.Load().result(); err != nil {
			t.Fatal(err)
		}
	}
	write("a.json", `{"outputs": {"out": "./a"}}`)
	write("b.json", `{"outputs": {"out": "./b"}}`)
	write("a", "first")
	write("b", "other")
	finishHeadStart()
	write("a", "second")
	expect("a.json", "first")
	expect("a.json", "second")
	finishHeadStart()
	write("a", "third")
	expect("b.json", "other")
	expect("a.json", "third")
}

func TestOtherCommandsGetNoHeadStart(t *testing.T) {
	for _, line := range []string{"quarry build", "quarry put a", "/bin/ninja build a"} {
		if begin(strings.Fields(line)); headStart.Swap(nil) != nil {
			t.Errorf("%q began to hash", line)
		}
	}
}

func TestNoLargeLibraryStartsBeforeThisPackage(t *testing.T) {
	imports, err := exec.CommandContext(t.Context(), "go", "list", "-deps").Output()
	if err != nil || strings.Contains(string(imports), "\nnet/http\n") {
		t.Errorf("it must import nothing that uses net/http, as gRPC does: %v\n%s", err, imports)
	}
}
