package command

import "testing"

func TestOnlyKnownToolsArePlain(t *testing.T) {
	program := func(word string) string { return map[bool]string{true: "/usr/bin/" + word}[word != "./cc"] }
	for line, want := range map[string]bool{
		"gcc -march=native -flto -c a.c":                              true,
		": && cmake -E rm -f a.a && ar qc a.a a.o && ranlib a.a && :": true,
		"nasm -f elf64 a.asm":                                         true,
		"meson --internal symbolextractor b a.so a.so a.symbols":      true,
		"meson --internal exe -- gen":                                 false,
		"cmake -P script.cmake":                                       false,
		"./cc -c a.c":                                                 false,
		"gcc a.c && sudo setcap cap_net_raw+ep a.out":                 false,
		"gcc -c $(cat names)":                                         false,
	} {
		if got := IsPlain(line, program); got != want {
			t.Errorf("%s: got %v", line, got)
		}
	}
}
