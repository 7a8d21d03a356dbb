package command

import (
	"os/exec"
	"reflect"
	"strings"
	"testing"
)

func TestPlainWordsAreTheShells(t *testing.T) {
	for _, words := range []string{`a b`, `'a b' "c\"d" e\ f`, `-DX=\"y\" '' "\a" a#b a~`, `'$x' "a'b"'c"d'`} {
		line := "printf '%s\\0' " + words
		calls := Parse(line)
		if len(calls) != 1 {
			t.Fatalf("%s gave %v", line, calls)
		}
		for _, text := range []string{line, Join(calls[0].Words...)} {
			printed, err := exec.CommandContext(t.Context(), "/bin/sh", "-c", text).Output()
			if want := strings.Join(calls[0].Words[2:], "\x00") + "\x00"; err != nil || string(printed) != want {
				t.Errorf("%s printed %q (%v), want %q", text, printed, err, want)
			}
		}
	}
}

func TestWhatExpandsIsNotUnderstood(t *testing.T) {
	for _, text := range []string{"cc $X", "cc \"$X\"", "cc `x`", "cc *.c", "cc ~/a.c", "cc a.c | cat", "cc a.c; rm b", "cc 'a", "X=1 cc a.c"} {
		if calls := Parse(text); calls != nil {
			t.Errorf("%s gave %v", text, calls)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(`: && gcc @plain -DX=\"a\" 'b c' -I /p -c "d\"" > e`)
	f.Add(`gcc -g -ffile-prefix-map=/p=. -Wl,-rpath,/p -MD -MF a.d -o a.o -c /p/a.c`)
	f.Fuzz(func(t *testing.T, text string) {
		if job, err := Understand(text, responses); err == nil {
			job.Portability(Checkout{Mounts: []string{"/p"}, Holds: func(word string) bool { return strings.Contains(word, "/p") }})
		}
		calls := Parse(text)
		if again := Parse(joinCalls(calls)); !reflect.DeepEqual(again, calls) {
			t.Errorf("%v became %v", calls, again)
		}
	})
}
