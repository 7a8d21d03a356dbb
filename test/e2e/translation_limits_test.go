package e2e_test

import (
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// --check passes over the steps that vary through no fault of the project.
func TestTranslatedProjectsThatVaryMayRunAgain(t *testing.T) {
	for name, c := range map[string]suiteCase{
		"generator":          {cmake: "string(RANDOM word)\nfile(WRITE ${CMAKE_BINARY_DIR}/${word} \"\")"},
		"precompiled header": {cmake: "target_precompile_headers(app PRIVATE <stdio.h>)"},
		"coverage":           {options: []string{"-DCMAKE_C_FLAGS=--coverage"}},
		"coverage, one dash": {options: []string{"-DCMAKE_C_FLAGS=-coverage"}},
		"scratch file":       {cmake: "add_custom_target(e ALL mktemp | xargs rm)"},
		"external project": {
			cmake: "include(ExternalProject)\n" +
				`ExternalProject_Add(d SOURCE_DIR ${CMAKE_SOURCE_DIR}/d INSTALL_COMMAND "" LOG_BUILD 1)`,
			files: names{"d/CMakeLists.txt": "cmake_minimum_required(VERSION 3.20)\nproject(d C)\nadd_executable(d ../a.c)"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c.cmake += "\nadd_test(NAME a COMMAND app)"
			w := c.write(t)
			w.Build("p/build.json")
			w.Build("p/build.json", "--check")
		})
	}
}

func TestTranslatedEdgesFindWhatEarlierOnesLeft(t *testing.T) {
	const link = "cd p/build; mkdir x; ln -s x o; cd ../.."
	const objects = "build a.o: sh\n  c = cc -c ../a.c -o a.o\nbuild b.o: sh\n  c = cc -c ../a.c -o b.o\n"
	for name, c := range map[string]translated{
		"no link above an output": {configure: link, edges: chain("rm o") + "build o/f: sh sx\n  c = echo 1 >o/f"},
		"no link above an object": {
			configure: link, edges: chain("rm o") + "build o/a.o: sh sx\n  c = cc -c ../a.c -o o/a.o",
		},
		"file in the cache": {edges: chain("mkdir -p ~/.cache; echo 1 >~/.cache/n", "cat ~/.cache/n >seen || :")},
		"archive of two unordered edges": {
			edges: objects + "build a.a: sh a.o\n  c = ar qcD a.a a.o && ar qcD both.a a.o\n" +
				"build b.a: sh b.o\n  c = ar qcD b.a b.o && ar qcD both.a b.o\nbuild list: sh a.a b.a\n  c = ar t both.a >list",
			output: "list", failure: "both change /build/p/build/both.a",
		},
	} {
		c.files = names{"p/a.c": ""}
		t.Run(name, c.check)
	}
}

func TestTranslatedEdgeComparesTimesWithNoSign(t *testing.T) {
	translated{edges: chain(oldThenNew, "cp -$$(echo u) new old")}.check(t)
}

func TestTranslatedTestReadsAnothersFile(t *testing.T) {
	suiteCase{failure: "clean", cmake: `add_test(NAME run COMMAND sh -c "echo ERROR >log")
		add_test(NAME clean COMMAND sh -c "! grep ERROR log")`}.check(t)
}

func TestMesonUnderQuarryTellsAPipeFromAFile(t *testing.T) {
	suiteCase{failure: "does not exist", meson: `pipe = meson.current_source_dir() / 'b.c'
		run_command('mkfifo', pipe, check: true)
		files('b.c')
		run_command('sh', '-c', 'rm ' + pipe, check: true)`}.check(t)
}

// buildsOnceCollected builds a chain of edges, and again after all outputs have been collected.
func buildsOnceCollected(t *testing.T, commands ...string) {
	cluster := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=1")
	w := cluster.Workspace(t)
	restart := func(retention string) {
		cluster.Process().Terminate().Expect(t, 0)
		cluster.Resume(t, "--retention", retention)
	}
	translated{edges: chain(commands...)}.write(t, w)
	w.Build("build.json^observed")
	restart("5s")
	awaitCollection(t, cluster)
	restart("1h")
	again := w.Build("build.json^observed")
	equal(t, "the next build's output", w.Build("build.json^observed").Outputs["observed"], again.Outputs["observed"])
}

func TestTranslatedEdgeWithAScratchFileBuildsOnceCollected(t *testing.T) {
	t.Parallel()
	buildsOnceCollected(t, "mktemp >name")
}

func TestTranslatedEdgeThatVariesBuildsOnceCollected(t *testing.T) {
	t.Parallel()
	buildsOnceCollected(t, "od -N16 /dev/urandom >random")
}

func TestTranslatedProjectKnowsItsDistribution(t *testing.T) {
	w := suiteCase{cmake: "include(GNUInstallDirs)"}.write(t)
	w.Build("p/build.json^build-directory", "-o", "result")
	const libraries = "grep ^CMAKE_INSTALL_LIBDIR: CMakeCache.txt"
	equal(t, "the directory for libraries", w.Shell("cd result/build-directory && "+libraries),
		w.Shell("/usr/bin/cmake -G Ninja -S p -B real >log && cd real && "+libraries))
}
