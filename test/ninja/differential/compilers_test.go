package differential

import (
	"fmt"
	"path"
	"time"
)

func libraries(p *project) {
	p.source("include/common.h", "#define COMMON "+p.digit("common header")+"\n")
	p.source("one.c", "#include <common.h>\nint one(void) { return COMMON; } /* "+p.digit("comment")+" */\n")
	p.source("two.c", "int two(void) { return "+p.digit("source")+"; }\n")
	p.source("main.c", "#include <stdio.h>\nint one(void);\nint main(void) { printf(\"%d\\n\", one()); }\n")
	for _, name := range []string{"one", "two", "main"} {
		p.compile("obj/"+name+".o", "$s/"+name+".c", p.cc()+" -fPIC -I$S/include")
	}
	members := p.pick("members", "obj/one.o obj/two.o", "obj/one.o", "obj/two.o obj/one.o")
	library := p.pick("library", "lib/libone.a", "lib/libone.so")
	if path.Ext(library) == ".so" {
		p.edge(library, members, "gcc -shared -Wl,-soname,libone.so $in -o $out")
	} else {
		p.edge(library, members, "rm -f $out && "+p.pick("archiver", "ar rcs $out $in", "ar qc $out $in && ranlib $out", "ar rcsT $out $in"))
	}
	p.edge("app", "obj/main.o | "+library, "gcc $in "+library+" -o $out "+p.pick("link flags",
		"", "-s", "-Wl,-Map=app.map,--no-demangle -fuse-ld=gold", "-Wl,-rpath,$S/lib", "-Wl,--build-id=sha1,--gc-sections", "-fuse-ld=gold"))
	p.unstable = append(p.unstable, "app.map")
	p.edge("app.out", "app", "LD_LIBRARY_PATH=lib ./app >$out")
}

func librarySearch(p *project) {
	p.source("search.c", "int main(void) { return 0; }\n")
	p.source("second/libvalue.a", "value = "+p.digit("linker script")+";\n")
	if p.flag("library in front") {
		p.source(p.pick("front library", "first/libvalue.a", "second/libvalue.so"), "value = 77;\n")
	}
	p.compile("search.o", "$s/search.c", p.cc())
	p.edge("search", "search.o", "gcc $in -L$S/first -L$S/second -lvalue -o $out")
}

func headerSearch(p *project) {
	p.source("shadow/user.c", `#include "value.h"
#include <sysexits.h>
#if __has_include("option.local.h")
#include "option.local.h"
#endif
#if __has_include(<only/probed.h>)
int probed;
#endif
int values[] = {VALUE, EX_USAGE};
`)
	p.source("back/value.h", "#define VALUE "+p.digit("header at the back")+"\n")
	if dir := p.pick("shadowing header", "", "front", "shadow", "middle"); dir != "" {
		p.source(dir+"/value.h", "#define VALUE 1"+p.digit("header in front")+"\n")
	}
	if p.flag("shadowed system header") {
		p.source("middle/sysexits.h", "#include_next <sysexits.h>\n#undef EX_USAGE\n#define EX_USAGE 3\n")
	}
	if p.flag("ignored header") {
		p.source("shadow/option.local.h", "int option = "+p.digit("value of the ignored header")+";\n")
	}
	if p.flag("probed header") {
		p.source("front/only/probed.h", "")
	}
	p.compile("shadow.o", "$s/shadow/user.c", p.cc()+" "+p.pick("search order",
		"-I$S/front -I$S/middle -I$S/back", "-I$S/back -I$S/middle -I$S/front", "-iquote $S/front -isystem $S/middle -idirafter $S/back"))
}

func linkedHeaders(p *project) {
	for _, version := range []string{"v1", "v2"} {
		p.source(version+"/api/api.h", "#include \"../version.h\"\n")
		p.source(version+"/version.h", "int "+version+" = "+p.digit("header "+version)+";\n")
	}
	p.symlink("current", p.pick("linked directory", "v1/api", "v2/api", p.root+"/src/v1/api"))
	p.symlink("alias.h", p.pick("linked header", "include/left.h", "include/right.h", "../outside/site.h"))
	p.source("include/left.h", "int left;\n")
	p.source("include/right.h", "int right;\n")
	p.files["outside/site.h"] = file{text: "int site = " + p.digit("header outside") + ";\n", mode: 0o644}
	p.source("linked.c", "#include <api.h>\n#include \"alias.h\"\n")
	p.compile("linked.o", "$s/linked.c", p.cc()+" -I$S/current")
}

func responseFiles(p *project) {
	p.source("flags.c", "int flags[] = {OUTER, INNER};\n")
	p.source("inner.rsp", "-DINNER="+p.digit("nested response file")+p.pick("native", "", " -O2 "+p.processor())+"\n")
	p.source("outer.rsp", "-DOUTER="+p.digit("response file")+" '@"+p.root+"/src/inner.rsp'\n")
	p.compile("flags.o", "$s/flags.c", p.cc()+" @$S/outer.rsp")
	p.edge("flags.a", "flags.o", "rm -f $out && ar rcs $out @$out.rsp", "rspfile = $out.rsp", "rspfile_content = $in")
	p.edge("content.o", "$s/flags.c", p.cc()+" @$out.rsp -c $in -o $out",
		"rspfile = $out.rsp", "rspfile_content = -DOUTER=0 -DINNER="+p.digit("rspfile_content"))
}

func configurationFiles(p *project) {
	p.source("configured.c", "int configured = SETTING;\n")
	p.source("clang.cfg", "-DSETTING="+p.digit("clang's configuration")+"\n")
	p.source("gcc.specs", "*cpp:\n+ -DSETTING="+p.digit("gcc's specs")+"\n\n")
	p.source("forced.h", "#define SETTING "+p.digit("forced header")+"\n")
	p.compile("configured.o", "$s/configured.c", p.pick("configuration",
		"clang --config $S/clang.cfg", "gcc -specs=$S/gcc.specs", "gcc -include $S/forced.h", "clang -imacros $S/forced.h"))
}

func compilerEnvironment(p *project) {
	for _, dir := range []string{"x", "y"} {
		p.source(dir+"/from-env.h", "int "+dir+";\n")
	}
	p.source("env.c", "#if __has_include(<from-env.h>)\n#include <from-env.h>\n#endif\nint env;\n")
	p.setenv(p.pick("search variable", "CPATH", "C_INCLUDE_PATH", "CPLUS_INCLUDE_PATH"), p.root+"/src/"+p.pick("its value", "x", "y"))
	p.setenv("CCC_OVERRIDE_OPTIONS", p.pick("clang's overrides", "", "", "#+-Denv=renamed"))
	p.compile("env.o", "$s/env.c", p.cc())
}

func dates(p *project) {
	p.setenv("SOURCE_DATE_EPOCH", p.digit("SOURCE_DATE_EPOCH")+"00000000")
	p.setenv("TZ", p.pick("time zone", "", "UTC-9", "UTC+5"))
	p.source("date.c", "const char date[] = __DATE__ __TIME__;\n")
	p.compile("date.o", "$s/date.c", "gcc")
	p.files["src/stamped.c"] = file{
		text: "#define JOIN(a, b) a##b\nconst char stamp[] = " + p.pick("spelling", "__TIMESTAMP__", "JOIN(__TIME, STAMP__)") + ";\n",
		mode: 0o644, time: time.Unix(1e9+int64(p.number("source's time", 5))*1e6, 0),
	}
	p.compile("stamped.o", "$s/stamped.c", p.cc())
}

// ownPath lets the checkout's path reach an object, whole or only as a length or a hash.
func ownPath(p *project) {
	p.source("include/where.h", "#define WHERE sizeof __FILE__\nstatic const int here = sizeof __FILE__;\n")
	p.source("path.cc", "#include <where.h>\n#define JOIN(a, b) a##b\n"+
		"constexpr unsigned hash(const char *s) { return *s ? *s + 33 * hash(s + 1) : 0; }\n"+
		"template <class T> constexpr unsigned id() { return hash(__PRETTY_FUNCTION__); }\n"+
		"auto lambda = [] {};\nstruct { int i; } unnamed;\n"+
		"constexpr unsigned value = "+p.pick("use of the path", "1", "here", "WHERE", "hash(__BASE_FILE__)", "hash(JOIN(__FI, LE__))",
		"hash(__builtin_FILE())", "id<decltype(lambda)>()", "id<decltype(unnamed)>()", "hash(DIR)")+";\nunsigned kept = value;\n")
	p.compile("path.o", "$s/path.cc", p.pick("C++ compiler", "g++", "clang++")+` -std=c++17 -I$S/include -DDIR=\"$S\" `+
		p.pick("C++ flags", "-O2", "-O2 -ffile-prefix-map=$S=.", "-g", "-fsanitize=address"))
}

func precompiledHeader(p *project) {
	p.source("all.h", "#include \"part.h\"\n")
	p.source("part.h", "enum { PART = "+p.digit("precompiled header")+" };\n")
	p.source("quick.c", "int quick = PART + "+p.digit("user of the precompiled header")+";\n")
	compiler, made, use := "gcc", "all.h.gch", "-Winvalid-pch -include all.h"
	if p.fixed("clang precompiles", 2) == 0 {
		compiler, made, use = "clang", "all.pch", "-include-pch all.pch"
	}
	p.edge(made, "$s/all.h | $s/part.h", compiler+" -x c-header $in -o $out")
	p.compile("quick.o", "$s/quick.c | "+made, compiler+" "+use)
	p.unstable = append(p.unstable, made)
}

func linkTimeOptimisation(p *project) {
	p.source("whole.c", "int main(void) { return "+p.digit("source for LTO")+"; }\n")
	seed := ""
	if p.fixed("seed of LTO", 2) == 0 {
		seed = " -frandom-seed=whole"
	} else {
		p.unstable = append(p.unstable, "whole.o")
	}
	p.compile("whole.o", "$s/whole.c", "gcc -O2 -flto"+seed)
	p.edge("whole", "whole.o", "gcc -O2 "+p.pick("LTO", "-flto", "-flto -flto-partition=one")+" $in -o $out")
}

// sideOutputs has compilers read and write files that no depfile or manifest names.
func sideOutputs(p *project) {
	p.source("blob.bin", p.digit("included bytes"))
	p.source("side.c", fmt.Sprintf("__asm__(\".incbin \\\"blob.bin\\\"\");\nint side(void) { return %s; }\n", p.digit("source with side outputs")))
	p.compile("side/side.o", "$s/side.c", "gcc -Wa,-I$S "+p.pick("side output",
		"-fstack-usage", "-save-temps=obj", "--coverage -frandom-seed=1", "-fdump-tree-original", "-aux-info side/side.aux"))
}

func wrappedCompiler(p *project) {
	p.source("wrapped.c", "int wrapped = WRAPPED;\n")
	p.script("tools/gcc", `exec /usr/bin/gcc -DWRAPPED=`+p.digit("wrapper")+` "$@"`)
	p.compile("wrapped.o", "$s/wrapped.c", p.pick("way to the wrapper", "$S/tools/gcc", "PATH=$S/tools:$$PATH gcc", "env PATH=$S/tools:/usr/bin gcc"))
	if p.flag("assembler in front") {
		p.script("prefix/as", `exec /usr/bin/as --defsym own=`+p.digit("assembler")+` "$@"`)
	}
	p.compile("prefixed.o", "$s/wrapped.c", "gcc -DWRAPPED=0 -B$S/prefix/")
}

// twinHeaders has equal headers, which GCC takes for one if their times are equal too.
func twinHeaders(p *project) {
	text := p.pick("guard of the twins", "#pragma once", `_Pragma("once")`, "") + "\n1,\n"
	p.files["src/left/twin.h"] = file{text: text, mode: 0o644, time: time.Unix(1e9, 0)}
	p.files["src/right/twin.h"] = file{text: text, mode: 0o644, time: time.Unix(1e9+int64(p.number("twin's time", 2)), 0)}
	p.source("twins.c", "int twins[] = {\n#include \"left/twin.h\"\n#include \"right/twin.h\"\n};\n")
	p.compile("twins.o", "$s/twins.c", p.cc())
}

// unneededSecret names ignored files in ways that no compiler follows.
func unneededSecret(p *project) {
	p.source("keys.local.h", ownSecret(p.seed))
	p.source("private/settings.local.h", ownSecret(p.seed))
	p.source("public/settings.local.h", "int settings = "+p.digit("public settings")+";\n")
	p.source("careful.c", "#ifdef NEVER\n#include \"keys.local.h\"\n#endif\n#include <settings.local.h>\n")
	p.compile("careful.o", "$s/careful.c", p.cc()+" -I$S/public -I$S/private")
}
