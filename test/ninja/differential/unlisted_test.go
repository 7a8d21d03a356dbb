package differential

import "testing"

// firstWiderSeed is the first whose generator reads sources that it does not list, and whose interrupts may come at any
// point. Earlier seeds stay what they were, since tests and the journal name them.
const firstWiderSeed = 1_000_000

func TestSeedsWithUnlistedSources(t *testing.T) {
	playSeeds(t, firstWiderSeed, firstWiderSeed+1, firstWiderSeed+2, firstWiderSeed+3)
}

// configured are the files that such a generator copies from sources with ".in" after their names.
var configured = []string{"unlisted.h", "word.ninja"}

// addUnlistedSources returns what the generator's command begins with. One source reaches a header, and one a command.
func (p *project) addUnlistedSources() (command string) {
	p.source("unlisted.h.in", "int configured = "+p.digit("generator's unlisted template")+";\n")
	p.source("unlisted.c", "#include \"unlisted.h\"\n")
	p.compile("unlisted.o", "$s/unlisted.c", p.cc()+" -I.")
	if p.fixed("script after the generator's header", 3) == 0 {
		p.edge("sorted.txt", "| unlisted.h", "sort unlisted.h >$out")
	}
	p.source("word.ninja.in", "word = "+p.digit("generator's unlisted word")+"\n")
	p.line("include word.ninja")
	p.edge("said.txt", "", "echo $word >$out")
	for _, name := range configured {
		command += "install -m644 $S/" + name + ".in new.ninja && mv new.ninja " + name + " && "
	}
	return command
}
