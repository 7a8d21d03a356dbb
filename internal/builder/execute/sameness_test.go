package execute

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// lookAtFiles prints what must be the same however the inputs are staged. It also writes to one of several equal files.
const lookAtFiles = `
	find src ! -type d -printf '%p %y %m %n %s %b %Ts %l\n' | sort
	echo "one file twice: $(find src -printf '%D:%i\n' | sort | uniq -d | wc -l)"
	[ src/twin/a -ef src/twin/b ] && echo same || echo separate
	tar -c --sparse src/twin src/sparse | tar -tv | grep -c 'link to' || true
	tar -c --sparse src/sparse | wc -c
	cp -a src/twin /tmp/twin; echo changed >/tmp/twin/a; echo changed >src/twin/a; cat /tmp/twin/b src/twin/b
`

// lookAtDirectories prints what the inputs and the builder's file system decide, and nothing else may.
const lookAtDirectories = `
	find . -type d -printf '%p %m %n %s %b\n' | sort
	perl -e 'print rename("src/twin", "src/moved") ? "renamed\n" : "$!\n"'
`

func printing(script string) step.Command {
	return shell("{ "+script+"} >/tmp/seen; mv /tmp/seen out", "out")
}

// sampleTree has equal files, and a directory that is larger than a block.
func sampleTree() files {
	tree := numbered("d", 40, 10)
	maps.Copy(
		tree,
		files{"twin/a": "", "twin/b": "", "twin/c": "same", "d0/same": "same", "hollow": "/", "link": "->d0"},
	)
	for i := range 60 {
		tree[fmt.Sprintf("wide/%0100d", i)] = "same"
	}
	return tree
}

func TestAStepSeesTheSameWhateverRanBefore(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		var wantFiles content.Node
		for _, way := range []string{"copies", "an overlay"} {
			var wantDirectories content.Node
			for seed := range uint64(4) {
				r, random := m.newRig(t, 1<<30), rand.New(rand.NewPCG(seed, 19))
				sparse := content.Mount{Path: "src/sparse", Node: r.node(strings.Repeat("\x00", 1<<20))}
				if seed%2 == 1 { // it is in the cache as the step left it
					sparse.Node = r.output(shell("truncate -s 1M out", "out"))
				}
				inputs := func(tree files) []content.Mount {
					mounts := []content.Mount{sparse}
					if way == "an overlay" {
						mounts = append(mounts, r.mounts(overlaid(files{}))...)
					}
					if random.IntN(2) == 0 {
						return append(mounts, r.mount("src", tree))
					}
					for path, value := range tree {
						mounts = append(mounts, content.Mount{Path: "src/" + path, Node: r.node(value)})
					}
					return mounts
				}
				for round := range 3 {
					for range 3 * seed {
						earlier := sampleTree()
						for range random.IntN(6) {
							edit(random, earlier)
						}
						for i := range 30 * random.IntN(2) {
							earlier[fmt.Sprintf("d%d/%0200d", round, i)] = "x"
						}
						if _, isFile := earlier[fmt.Sprint("d", round)]; !isFile {
							r.output(shell(": >out", "out"), inputs(earlier)...)
						}
					}
					compare := func(script string, want *content.Node) {
						got := r.output(printing(script), inputs(sampleTree())...)
						if *want == (content.Node{}) {
							*want = got
							t.Logf("the first step saw\n%s", r.bytes(got.Ref))
						} else if got != *want {
							t.Fatalf(
								"with %s, seed %d and round %d, a step saw\n%s",
								way,
								seed,
								round,
								r.bytes(got.Ref),
							)
						}
					}
					compare(lookAtDirectories, &wantDirectories)
					compare(lookAtFiles, &wantFiles)
				}
			}
		}
	})
}

func TestEachInputIsAFileOfItsOwn(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		look := printing(`find src -type f ! -links 1 | wc -l; find src -printf '%D:%i\n' | sort | uniq -d | wc -l; `)
		for _, tree := range []files{sampleTree(), overlaid(sampleTree())} {
			if got := string(r.bytes(r.output(look, r.mount("src", tree)).Ref)); got != "0\n0\n" {
				t.Errorf("files with other links, and inodes at two paths: %q", got)
			}
		}
	})
}
