package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
)

func TestTranslationRefusesTheBuildersProcessorBehindAScript(t *testing.T) {
	const refusal = "-march=native means the processor"
	for name, c := range map[string]struct{ script, failure string }{
		"an argument":       {"cc -c ../a.c -o a.o $(cat ../flags)", refusal},
		"a response file":   {"cd ..; cc -c a.c -o build/a.o @flags", refusal},
		"after many others": {"cc -c ../a.c -o a.o $(seq -f -DM%g 2000) $(cat ../flags)", refusal},
		"through a shell":   {`sh -c 'env cc -c ../a.c -o a.o "$1"' sh $(cat ../flags)`, refusal},
		"one that is filtered out": {
			`f=$(cat ../flags); env test $f; cc -c ../a.c -o a.o $(/bin/echo $f | grep -v -e $f)`, "",
		},
		"one that is unused": {
			`env FAST="$(cat ../flags)" sh -c ": $(cat ../flags); cc -c ../a.c -o a.o -DKIND=native"`, "",
		},
	} {
		t.Run(name, translated{
			edges: "build a.o: sh ../a.c\n  c = sh ../script", failure: c.failure,
			files: names{"p/a.c": "", "p/flags": "-march=native", "p/script": c.script},
		}.check)
	}
}

func TestTranslationRefusesTheBuildersProcessorInARemovedResponseFile(t *testing.T) {
	testkit.KnownBug(t, "native-behind-a-script", "exited with 0")
	translated{
		edges: "build a.o: sh ../a.c\n  c = sh ../script", failure: "-march=native means",
		files: names{"p/a.c": "", "p/script": "echo -march=native >f; cc -c ../a.c -o a.o @f; rm f"},
	}.check(t)
}
