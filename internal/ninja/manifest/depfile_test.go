package manifest

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

// depfiles holds the inputs of each text, with "|" between them.
var depfiles = map[string]string{
	"":                                    "",
	"o:\n":                                "",
	"o: a b a":                            "a|b",
	"o : a \\\n  b\\\r\n\tc\r\n":          "a|b|c",
	"o: a\no: b\n":                        "a|b",
	"o: a b\n\na:\n\nb:\n":                "a|b",
	`o: a\ b c\#d e$$f`:                   "a b|c#d|e$f",
	`o: a\\\ b c\\ d e\\#f`:               `a\ b|c\\|d|e\#f`,
	`o: c\:/x c:/y a\b`:                   `c:/x|c:/y|a\b`,
	"o: ../a+b,c=d@e~(f){g}[h]%! é/./i\n": "../a+b,c=d@e~(f){g}[h]%!|é/./i",
}

func TestDepfile(t *testing.T) {
	for text, want := range depfiles {
		got, err := ParseDepfile([]byte(text))
		if err != nil || strings.Join(got.Inputs, "|") != want || text != "" && !slices.Equal(got.Outputs, []string{"o"}) {
			t.Errorf("%q: got %q, %v; want %q", text, got, err, want)
		}
	}
	for _, text := range []string{"o a b\n", "o: a\na: b\n"} {
		if got, err := ParseDepfile([]byte(text)); err == nil {
			t.Errorf("%q: got %q", text, got)
		}
	}
}

func TestNinjaAgreesOnDepfiles(t *testing.T) {
	testkit.Need(t, "ninja")
	dir := t.TempDir()
	for text, inputs := range depfiles {
		files{"build.ninja": "rule r\n  command = cp text d; touch o\n  depfile = d\n  deps = gcc\nbuild o: r always\nbuild always: phony\n", "text": text}.write(t, dir)
		out, err := exec.Command("sh", "-c", `cd "$0" && ninja >/dev/null && ninja -t deps o`, dir).CombinedOutput()
		var got, want []string
		for line := range strings.Lines(string(out)) {
			if path, ok := strings.CutPrefix(line, "    "); ok {
				got = append(got, strings.TrimSuffix(path, "\n"))
			}
		}
		for path := range strings.FieldsFuncSeq(inputs, func(r rune) bool { return r == '|' }) {
			want = append(want, Canonical(path))
		}
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%q: ninja gives %q, %v; want %q", text, out, err, want)
		}
	}
}

func FuzzParseDepfile(f *testing.F) {
	for text := range depfiles {
		f.Add(text)
	}
	escape := strings.NewReplacer(" ", `\ `, "#", `\#`, "$", "$$")
	f.Fuzz(func(t *testing.T, text string) {
		if got, _ := ParseDepfile([]byte(text)); slices.Contains(got.Inputs, "") {
			t.Fatalf("an empty path in %q", got)
		}
		if text == "" || strings.ContainsAny(text, "\\\t\r\n\x00") || strings.HasSuffix(text, ":") {
			return
		}
		if got, err := ParseDepfile([]byte("o: " + escape.Replace(text) + "\n")); err != nil || !slices.Equal(got.Inputs, []string{text}) {
			t.Fatalf("as an escaped path: got %q, %v", got, err)
		}
	})
}
