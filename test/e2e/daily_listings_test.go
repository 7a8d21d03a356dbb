package e2e_test

import (
	"strings"
	"testing"
)

func TestAProgramOutsideAllListsItsTests(t *testing.T) {
	const program = "add_test(good app)\nadd_executable(g EXCLUDE_FROM_ALL g.c)\nadd_custom_target(check DEPENDS g)\n"
	const discover = "include(GoogleTest)\ngtest_discover_tests(g DISCOVERY_MODE "
	const cases, withCheck = "S.a S.b S.c:failure", "sed -i 's/json all/& check/' build.json"
	files := names{"g.c": fakeGoogleTest, "list": `echo "add_test(added $1)" >>CTestTestfile.cmake`}
	for _, mode := range []string{"POST_BUILD", "PRE_TEST"} {
		t.Run(mode, func(t *testing.T) {
			w := suiteCase{cmake: program + discover + mode + ")", files: files}.write(t)
			expectTests(t, w, 1, cases, "p/build.json^g")
			w.Shell("cd p; " + withCheck)
			expectTests(t, w, 1, cases+" good")
		})
	}
	t.Run("with a version", func(t *testing.T) {
		const version = "set_target_properties(g PROPERTIES VERSION 1.2)\n"
		w := suiteCase{cmake: program + version + discover + "POST_BUILD)", files: files}.write(t)
		expectTests(t, w, 1, cases, "p/build.json^g")
		w.Shell("cd p; " + withCheck)
		expectTests(t, w, 1, cases+" good")
	})
	t.Run("by a rule that writes a script", func(t *testing.T) {
		const rule = `add_custom_command(OUTPUT g.cmake DEPENDS g VERBATIM
				COMMAND sh -c "echo 'add_test(added $<TARGET_FILE:g>)' >g.cmake")
			add_custom_target(listed DEPENDS g.cmake)
			add_dependencies(check listed)
			file(WRITE ${CMAKE_BINARY_DIR}/inc.cmake "include(${CMAKE_BINARY_DIR}/g.cmake OPTIONAL)")
			set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_BINARY_DIR}/inc.cmake)`
		expectTests(t, suiteCase{cmake: program + rule, files: files, prepare: withCheck}.write(t), 1, "added:failure good")
	})
	t.Run("by its own command", func(t *testing.T) {
		const list = "add_custom_command(TARGET g POST_BUILD COMMAND sh ${CMAKE_SOURCE_DIR}/list $<TARGET_FILE:g>)"
		expectTests(t, suiteCase{cmake: program + list, files: files, prepare: withCheck}.write(t), 1, "added:failure good")
	})
}

func TestATestGetsItsOwnProgramsThoughTheyHaveVersions(t *testing.T) {
	w := suiteCase{cmake: `add_executable(own EXCLUDE_FROM_ALL a.c)
		add_library(l SHARED EXCLUDE_FROM_ALL a.c)
		set_target_properties(own l PROPERTIES VERSION 1.2 SOVERSION 1)
		add_test(NAME program COMMAND own)
		add_test(NAME library COMMAND test -e $<TARGET_SONAME_FILE:l> -a -e $<TARGET_LINKER_FILE:l>)`}.write(t)
	expectTests(t, w, 0, "library program")
}

func TestTheFirstShardRunsTheCasesThatAreNotListed(t *testing.T) {
	w := suiteCase{
		cmake: "add_executable(g g.c)\nadd_test(NAME g COMMAND g)",
		files: names{"g.c": strings.Replace(fakeGoogleTest, "i < 3", "i < (lists ? 2 : 3)", 1)},
	}.write(t)
	expectTests(t, w, 1, "g (shard 1):failure g (shard 2)", "--shards", "2")
}

// Each program fails in a tree where it has run before.
func TestAShardFindsNoTraceOfItsListing(t *testing.T) {
	const cmake, meson = "add_executable(g g.c)\nadd_test(NAME g COMMAND g)\n", "test('g', executable('g', 'g.c'))"
	const fixture = "add_test(NAME setup COMMAND touch log)\nset_tests_properties(setup PROPERTIES FIXTURES_SETUP f)\n" +
		"set_tests_properties(g PROPERTIES FIXTURES_REQUIRED f)"
	for name, c := range map[string]struct{ cmake, meson, first string }{
		"a new directory":  {cmake: cmake, first: "mkdir scratch"},
		"under Meson":      {meson: meson, first: "mkdir /tmp/scratch"},
		"a removed source": {cmake: cmake, first: "rm ../project/a.c"},
		"a fixture's file": {cmake: cmake + fixture, first: "test -e log -a ! -s log && echo >>log"},
	} {
		t.Run(name, func(t *testing.T) {
			program := "#define CASE(name) 0\n" +
				strings.Replace(fakeGoogleTest, "int lists", `if (system("`+c.first+`")) return 1; int lists`, 1)
			w := suiteCase{cmake: c.cmake, meson: c.meson, files: names{"g.c": program}}.write(t)
			expectTests(t, w, 0, "g (shard 1) g (shard 2)", "-R", "g", "--shards", "2")
		})
	}
}

func TestAProgramWhoseListingWritesAFileIsStillSplit(t *testing.T) {
	w := suiteCase{
		cmake: "add_executable(g g.c)\nadd_test(NAME g COMMAND g)",
		files: names{"g.c": strings.Replace(fakeGoogleTest, "int lists", `fopen("log", "w"); int lists`, 1)},
	}.write(t)
	expectTests(t, w, 1, "g (shard 1):failure g (shard 2)", "--shards", "2")
}
