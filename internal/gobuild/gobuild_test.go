package gobuild

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestAnOutlineChangesOnlyWithWhatGoReads(t *testing.T) {
	const source = "//go:build linux\n\npackage p\n\nimport \"embed\"\n\n" +
		"func F() int { return 1 }\n\n//go:embed a\nvar A embed.FS\n"
	const test = "package p\nfunc TestF(t *T) { one() }\nfunc helper() {}\nfunc ExampleF() {\n// Output: 1\n}\n"
	const assembly = "//go:build linux\n\nTEXT f(SB)\n\tRET\n"
	for _, c := range []struct {
		name, text, from, to string
		changes              bool
	}{
		{"p.go", source, "return 1", "return\n2", false},
		{"p.go", source, "return 1", "_ = `\n//go:embed b\n`", false},
		{"p.go", source, "linux", "darwin", true},
		{"p.go", source, `"embed"`, `("embed"; "os")`, true},
		{"p.go", source, "embed a", "embed b", true},
		{"p.go", source, "package", "packet", true},
		{"p.go", "\uFEFF" + strings.ReplaceAll(source, "\n", "\r\n"), "embed a", "embed b", true},
		{"p_test.go", test, "one()", "two()", false},
		{"p_test.go", test, "helper", "other", false},
		{"p_test.go", test, "TestF", "TestG", true},
		{"p_test.go", test, "Output: 1", "Output: 2", true},
		{"p.s", assembly, "RET", "NOP", false},
		{"p.s", assembly, "linux", "darwin", true},
		{"README", "Use go:build lines.\n", "lines", "words", false},
		{"go.mod", "module a\n", "a", "b", true},
	} {
		before, after := outline(c.name, []byte(c.text)), outline(c.name, []byte(strings.Replace(c.text, c.from, c.to, 1)))
		if !slices.Equal(before, after) != c.changes {
			t.Errorf("%s, with %q for %q: got %q, and then %q", c.name, c.to, c.from, before, after)
		}
	}
}

func TestAScriptThatIsNotUnderstoodIsRefused(t *testing.T) {
	sum := sha256.Sum256([]byte("compile\n"))
	script := fmt.Sprintf("HASH[build p]\nHASH[build p]: \"compile\\n\"\nHASH[build p]: %x\ncd /app\n"+
		"/tools/compile -o $WORK/b002/_pkg_.a -buildid %s/%[2]s -c=32 ./a.go .-lib/b.go \"/app/c d.go\"\n", sum, spell(sum))
	parsed, err := parseScript(script, "/tools", "/app", false)
	if err != nil {
		t.Fatal(err)
	}
	want := []string{"-buildid", buildIDGap, "-c=4", "/app/a.go", "/app-lib/b.go", "/app/c d.go"}
	if got := parsed.byID[spell(sum)].commands[0].Args[3:]; !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	for _, c := range [][3]string{
		{`"compile\n"`, `"other\n"`, "not the hash"},
		{"-buildid ", "-buildid x", "no compile, link or vet"},
		{"/tools/compile", "/tools/new", "/tools/new"},
	} {
		_, err := parseScript(strings.Replace(script, c[0], c[1], 1), "/tools", "/app", false)
		if err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("with %s: got %v", c[1], err)
		}
	}
}

func TestEachProgramGetsANameOfItsOwn(t *testing.T) {
	dirs := []string{".", "cmd/one", "a/twin", "b/twin", "b-twin", "tests", "cmd/tests"}
	want := []string{"top", "one", "a-twin", "program:b:twin", "b-twin", "program:tests", "cmd-tests"}
	if got := programNames(dirs, "top"); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestNoPasswordOfAProxyIsRecorded(t *testing.T) {
	got := proxies("https://ada:secret@a.test/go|b.test,direct,https://c.test")
	if got != "https://a.test/go,https://b.test" {
		t.Errorf("got %q", got)
	}
}
