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

// The command declares no output. It also leaves a file, which only the test that it adds may find.
func TestACommandOutsideAllAddsItsTests(t *testing.T) {
	const target = "add_executable(v EXCLUDE_FROM_ALL a.c)\nadd_custom_target(more sh ${CMAKE_SOURCE_DIR}/list DEPENDS v)\n"
	const good, withMore = "add_test(good test ! -e left)\n", "sed -i 's/json all/& more/' build.json"
	const include = `file(WRITE ${CMAKE_BINARY_DIR}/inc.cmake "include(${CMAKE_BINARY_DIR}/v.cmake OPTIONAL)")
		set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_BINARY_DIR}/inc.cmake)`
	const list = `touch left; printf '%s\n' "add_test(bad $PWD/v 1)" 'add_test(finds sh -c "./v && cat left")' `
	for name, c := range map[string]struct{ cmake, to, others string }{
		"to an included file": {good + include, ">v.cmake", " good"},
		"to CTest's own":      {good, ">>CTestTestfile.cmake", " good"},
		"as the only ones":    {include, ">v.cmake", ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := suiteCase{cmake: target + c.cmake, files: names{"list": list + c.to}, prepare: withMore}.write(t)
			expectTests(t, w, 1, "bad:failure finds"+c.others)
			expectTests(t, w, 0, "finds"+c.others, "-R", "finds|good")
			expectTests(t, w, 1, "bad:failure finds", "p/build.json^v")
		})
	}
	t.Run("or fails", func(t *testing.T) {
		w := suiteCase{cmake: target + good, files: names{"list": "false"}, prepare: withMore}.write(t)
		expectTests(t, w, 1, "good step CMakeFiles/more:error")
		expectTests(t, w, 0, "good", "-R", "good")
	})
}

// As with GoogleTest, the program finds its cases at each start. One of them needs another target's file, and fails.
func TestAChosenProgramThatMissesAFileListsItsCasesAgain(t *testing.T) {
	w := suiteCase{
		cmake: "include(GoogleTest)\nadd_executable(unit g.c)\nadd_library(plugin MODULE a.c)\n" +
			"gtest_discover_tests(unit DISCOVERY_MODE PRE_TEST)",
		files: names{"g.c": "#include <unistd.h>\n" +
			strings.Replace(fakeGoogleTest, "i < 3", `i < (access("libplugin.so", R_OK) ? 2 : 3)`, 1)},
	}.write(t)
	expectTests(t, w, 1, "S.a S.b S.c:failure", "p/build.json^unit")
	id := w.Quarry("test", "p/build.json^unit", "--detach").Expect(t, 0).Stdout
	w.Quarry("wait", strings.TrimSpace(id)).Expect(t, 1, "test S.c")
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

// The second case fails, and is the second shard's. The last is filtered out.
func TestTheFirstShardKeepsTheTestsOwnFilter(t *testing.T) {
	for _, filter := range []string{"S.a:S.b", "-S.c", "S.a:S.b:S.c-S.c"} {
		t.Run(filter, func(t *testing.T) {
			w := suiteCase{
				cmake: "add_executable(g g.c)\nadd_test(NAME g COMMAND g)\n" +
					"set_tests_properties(g PROPERTIES ENVIRONMENT GTEST_FILTER=" + filter + ")",
				files: names{"g.c": "#define CASE(name) name[2] != 'a'\n" + fakeGoogleTest},
			}.write(t)
			expectTests(t, w, 1, "g (shard 1) g (shard 2):failure", "--shards", "2")
		})
	}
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
