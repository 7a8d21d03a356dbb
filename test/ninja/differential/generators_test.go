package differential

import (
	"io/fs"
	"time"
)

// ingredientsInProject is how many ingredients a project has on average.
const ingredientsInProject = 4

var ingredients = []struct {
	name string
	add  func(*project)
}{
	{"libraries", libraries},
	{"library search", librarySearch},
	{"header search", headerSearch},
	{"linked headers", linkedHeaders},
	{"response files", responseFiles},
	{"configuration files", configurationFiles},
	{"compiler's environment", compilerEnvironment},
	{"dates", dates},
	{"own path", ownPath},
	{"precompiled header", precompiledHeader},
	{"link-time optimisation", linkTimeOptimisation},
	{"side outputs", sideOutputs},
	{"wrapped compiler", wrappedCompiler},
	{"undeclared inputs", undeclaredInputs},
	{"undeclared output", undeclaredOutput},
	{"built generator", builtGenerator},
	{"restat", restat},
	{"dyndep", dyndep},
	{"file tools", fileTools},
	{"old outputs", oldOutputs},
	{"retired header", retiredHeader},
	{"version stamp", versionStamp},
	{"failure", failure},
	{"shared files", sharedFiles},
	{"twin headers", twinHeaders},
	{"unneeded secret", unneededSecret},
}

func undeclaredInputs(p *project) {
	p.source("data/a.txt", p.digit("undeclared input")+"\n")
	if name := p.pick("listed file", "", "b.txt", "c.txt", "sub/d.txt"); name != "" {
		p.source("data/"+name, name+"\n")
	}
	p.files["src/data/tool"] = file{mode: []fs.FileMode{0o644, 0o755, 0o600}[p.number("mode that is looked at", 3)]}
	p.setenv("FEATURE_"+p.pick("variable's name", "A", "B"), p.pick("variable", "", "on", "off"))
	p.script("list.sh", `cd "$1/data"`+"\n"+p.pick("generator's look",
		"cat *.txt", "find . -type f | sort", "stat -c '%n %a' *", "test -x tool && echo yes || echo no",
		"env | grep ^FEATURE_ || true", "cat sub/d.txt 2>/dev/null || echo none", "umask", "find . -type f -size +0 | sort | xargs wc -c"))
	p.edge("list.txt", "$s/list.sh", "$in $S >$out")
}

func undeclaredOutput(p *project) {
	p.source("made.in", "int made = "+p.digit("undeclared output")+";\n")
	p.source("made.c", "#include \"made.h\"\n")
	p.edge("made.stamp", "$s/made.in", "mkdir -p gen && "+p.pick("way to write", "cp $in gen/made.h", "sed s/int/long/ $in >gen/made.h",
		"cat $in >gen/tmp && mv gen/tmp gen/made.h")+" && touch $out")
	p.sides["made.stamp"] = []string{"gen"}
	p.compile("made.o", "$s/made.c || made.stamp", p.cc()+" -Igen")
}

func builtGenerator(p *project) {
	p.source("table.txt", p.digit("table"))
	p.setenv("SCALE", p.pick("generator's variable", "", "2", "3"))
	p.source("gen.c", `#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
	printf("int table = %c * %s + `+p.digit("generator's source")+`;\n", fgetc(fopen(argv[1], "r")), getenv("SCALE") ?: "1");
}
`)
	p.edge("gen-table", "$s/gen.c", "gcc $in -o $out "+p.pick("generator's link", "", "-O2", "-no-pie"))
	p.edge("table.c", "gen-table", "./gen-table $S/table.txt >$out")
	p.compile("table.o", "table.c", p.cc())
}

func restat(p *project) {
	p.source("config.in", "# "+p.digit("comment before restat")+"\nint config = "+p.digit("value before restat")+";\n")
	p.source("config.c", "#include \"config.h\"\n")
	p.edge("config.h", "$s/config.in", "grep -v '^#' $in >$out.new && { cmp -s $out.new $out && rm $out.new || mv $out.new $out; }", "restat = 1")
	p.line("build headers: phony config.h")
	p.compile("config.o", "$s/config.c "+p.pick("dependency on the phony", "|", "||")+" headers", p.cc()+" -I.")
}

func dyndep(p *project) {
	p.source("import", p.pick("imported module", "a", "b"))
	p.script("scan.sh", `echo 'ninja_dyndep_version = 1'
echo "build importer | importer.mod: dyndep | $(cat "$1").mod"`)
	for _, name := range []string{"a", "b"} {
		p.source(name+".module", name+p.digit("module "+name))
		p.edge(name+".mod", "$s/"+name+".module", "cp $in $out")
	}
	p.edge("modules.dd", "$s/import | $s/scan.sh", "$S/scan.sh $in >$out")
	p.edge("importer", "$s/import || modules.dd", "cat $$(cat $in).mod >$out && cp $out importer.mod")
	p.line("  dyndep = modules.dd")
}

func fileTools(p *project) {
	p.files["src/asset"] = file{
		text: p.digit("asset") + "\n", time: time.Unix(1e9+int64(p.number("asset's time", 3)), 0),
		mode: []fs.FileMode{0o644, 0o755, 0o640, 0o664, 0o700}[p.number("asset's mode", 5)],
	}
	p.edge("assets/copy", "$s/asset", p.pick("file tool", "cp $in $out", "cp -p $in $out", "cat $in >$out", "install -m 750 $in $out",
		"cp $in $out && chmod 600 $out", "rm -f $out && cp $in $out && chmod a-w $out", "cp $in $out && chmod +x $out", "touch $out"))
	p.edge("asset.link", "$s/asset", p.pick("link", "ln -sf $in $out", "ln -f $in $out", "ln -sfr $in $out"))
	p.edge("assets.tar", "assets/copy", "tar --mtime=@0 -cf $out $in")
	p.edge("asset.gz", "$s/asset", "gzip -c $in >$out")
	p.edge("tree.stamp", "$s/asset", "mkdir -p tree/empty && cp $in tree/ && touch $out")
	p.sides["tree.stamp"] = []string{"tree"}
}

// oldOutputs has commands that give something else if their output is there already.
func oldOutputs(p *project) {
	p.source("entry", p.digit("appended entry")+"\n")
	p.edge("appended", "$s/entry", p.pick("use of the old output", "cat $in >>$out", "cp -n $in $out", "test -e $out || sort $in >$out"))
	member := p.pick("archive's member", "entry", "notes.txt")
	p.source("notes.txt", "notes\n")
	p.edge("updated.a", "$s/"+member, "ar rc $out $in")
}

// sharedFiles has two edges write one undeclared file and one directory, and a third list it.
func sharedFiles(p *project) {
	p.source("head.in", p.digit("first writer")+"\n")
	p.source("tail.in", p.digit("second writer")+"\n")
	p.source("part.name", p.pick("name of the undeclared output", "x", "y", "z"))
	p.edge("head.stamp", "$s/head.in", "mkdir -p parts && sort $in >parts/$$(cat $S/part.name) && sort $in "+p.pick("first write", ">", ">>")+"joint && touch $out")
	p.edge("tail.stamp", "$s/tail.in | head.stamp", p.pick("second write", "sort $in >>joint", "sort $in >joint", "sed -i s/^/$$(cat $in)/ joint", "true")+" && touch $out")
	p.sides["head.stamp"], p.sides["tail.stamp"] = []string{"parts", "joint"}, []string{"joint"}
	p.edge("parts.txt", "tail.stamp", "ls parts >$out && cat joint >>$out")
}

// retiredHeader has a generated header shadow a source, until its edge is removed.
func retiredHeader(p *project) {
	p.source("fallback/port.h", "int fallback;\n")
	p.source("port.c", "#include <port.h>\n")
	inputs := "$s/port.c"
	if p.flag("edge of the header") {
		p.edge("port/port.h", "", "echo 'int generated;' >$out")
		inputs += " || port/port.h"
	}
	p.compile("port.o", inputs, p.cc()+" -Iport -I$S/fallback")
}

func versionStamp(p *project) {
	p.source("VERSION", p.digit("version")+"\n")
	p.source("version.c", "int version =\n#include \"version.inc\"\n;\n")
	p.line("build force: phony")
	p.edge("version.inc", "force", "cmp -s $S/VERSION $out || cat $S/VERSION >$out", "restat = 1")
	p.compile("version.o", "$s/version.c | version.inc", p.cc()+" -I.")
}

func failure(p *project) {
	broken := p.pick("broken edge", "", "", "", "fragile.o", "fragile.txt")
	p.source("fragile.h", map[bool]string{true: "#error broken\n"}[broken == "fragile.o"])
	p.source("fragile.c", "#include \"fragile.h\"\nint fragile;\n")
	p.source("status", map[bool]string{true: "3", false: "0"}[broken == "fragile.txt"])
	p.compile("fragile.o", "$s/fragile.c", p.cc())
	p.edge("fragile.txt", "fragile.o", "echo half >$out && (exit $$(cat $S/status)) && echo whole >>$out")
	if broken != "" {
		p.failing = append(p.failing, broken)
	}
}
