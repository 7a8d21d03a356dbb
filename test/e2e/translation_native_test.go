package e2e_test

import "testing"

func TestTranslationRefusesTheBuildersProcessorBehindAScript(t *testing.T) {
	const refusal = "-march=native means the processor"
	for name, c := range map[string]struct{ script, failure string }{
		"an argument":         {"cc -c ../a.c -o a.o $(cat ../flags)", refusal},
		"a response file":     {"cd ..; cc -c a.c -o build/a.o @flags", refusal},
		"after many others":   {"cc -c ../a.c -o a.o $(seq -f -DM%g 2000) $(cat ../flags)", refusal},
		"through a shell":     {`sh -c 'env cc -c ../a.c -o a.o "$1"' sh $(cat ../flags)`, refusal},
		"one that is removed": {"cp ../flags f; cc -c ../a.c -o a.o @f; rm f", refusal},
		"one in another":      {"cp ../flags f; echo '\"@f\"' >g; cc -E -P ../a.c -o a.o @g; : >f; rm g", refusal},
		"a pipe, and a file that names itself": {
			"mkfifo p; echo @f >f; echo text >p & env true @p @f; grep text p >a.o && rm p", "",
		},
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
