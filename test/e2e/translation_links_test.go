package e2e_test

import "testing"

func TestTranslationTellsAWalkPastALinkFromItsUse(t *testing.T) {
	const link, refusal = "ln -s ../sdk", "the link /build/project/sdk leads out of the project"
	const unwatched = "; sed -i 's,./quarry --watch-links; ,,' build.json"
	const walks = walksSources + "\n"
	for name, c := range map[string]suiteCase{
		"files of the walk": {
			cmake: "FILE ( GLOB_RECURSE all LIST_DIRECTORIES false CONFIGURE_DEPENDS *.c)\n" +
				"# file(GLOB_RECURSE\nadd_executable(b ${all})\nadd_test(NAME a COMMAND b)",
			files: names{"sub/b.c": ""}, tests: "a",
		},
		"earlier recipe": {prepare: unwatched, cmake: walks, tests: "a"},
		"header among the sources": {
			cmake: walks + "configure_file(a.c ${CMAKE_SOURCE_DIR}/config.h COPYONLY)", tests: "a",
		},
		"unknown generator": {prepare: unwatched + "; sed -i 's,(cd proj,:; &,' build.json", failure: "--watch-links"},
		"start of the walk": {cmake: "file(GLOB_RECURSE all sdk/*.c)", failure: refusal},
		"on its way":        {cmake: "file(GLOB_RECURSE all */*.c)", failure: refusal},
		"followed":          {cmake: "file(GLOB_RECURSE all FOLLOW_SYMLINKS *.c)", failure: refusal},
		"old policy":        {cmake: "cmake_policy(SET CMP0009 OLD)\n" + walks, failure: refusal},
		"before the walk":   {cmake: "if(IS_DIRECTORY ${CMAKE_SOURCE_DIR}/sdk)\nendif()\n" + walks, failure: refusal},
		"cached probe": {
			cmake: walks + "include(CheckIncludeFile)\ncheck_include_file(${CMAKE_SOURCE_DIR}/sdk/a.h HAS)", failure: refusal,
		},
		"only in the first run": {
			cmake:   walks + `execute_process(COMMAND sh -c "test -e list || ls sdk/ >list")`,
			failure: refusal,
		},
		"after an edit by the generator": {
			prepare: "; sed -i 's,(cd proj,echo >>project/on; &,' build.json", files: names{"on": "set(on 1)"},
			cmake: "include(on)\nif(on)\nfile(GLOB all sdk/*)\nendif()", failure: refusal,
		},
		"probe of a compile": {
			files: names{"a.c": "#if __has_include(\"sdk/a.h\")\n#endif\nint main() {}\n"}, failure: refusal,
		},
	} {
		c.prepare = link + c.prepare
		t.Run(name, c.check)
	}
}

// The generator stays a hit, so it cannot be the one to find the link.
func TestTranslatedCompileProbesALinkThatIsNew(t *testing.T) {
	w := suiteCase{files: names{"a.c": "#if __has_include(\"sdk/a.h\")\n#endif\nint main() {}\n"}}.write(t)
	w.Build("p/build.json^build-directory")
	w.Shell("ln -s ../sdk p/sdk")
	contains(t, "failure", w.BuildFails("step_failed", "p/build.json").Failure.Message, "leads out of the project")
}
