package replay

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAScriptThatCannotBeFoundMayGiveAnyValue(t *testing.T) {
	for command, want := range map[string]bool{
		"include(GNUInstallDirs)":                                   false,
		"include(cmake/own.cmake OPTIONAL)":                         false,
		"include(${CMAKE_CURRENT_LIST_DIR}/own.cmake)":              false,
		"include(${PROJECT_SOURCE_DIR}/own.cmake)":                  false,
		"add_subdirectory(tests)":                                   false,
		"find_package(Absent)":                                      false,
		"list(APPEND CMAKE_MODULE_PATH ${CMAKE_SOURCE_DIR}/cmake)":  false,
		"set(CMAKE_MODULE_PATH cmake ${CMAKE_MODULE_PATH})":         false,
		"list(APPEND sources ${more})":                              false,
		"include(../../site.cmake)":                                 true,
		"include(/etc/site.cmake)":                                  true,
		"include(${site})":                                          true,
		"include(flags.txt)":                                        true,
		"include(${CMAKE_BINARY_DIR}/made.cmake)":                   true,
		"add_subdirectory(${CMAKE_SOURCE_DIR}/../library library)":  true,
		"list(INSERT CMAKE_MODULE_PATH 0 $ENV{HOME}/cmake)":         true,
		`cmake_language(EVAL CODE "set(SIZE 4 CACHE STRING size)")`: true,
		"find_package(Found)":                                       true,
		"load_cache(../other)":                                      true,
		"FetchContent_MakeAvailable(library)":                       true,
	} {
		top := t.TempDir()
		if err := os.Mkdir(filepath.Join(top, "src"), 0o777); err != nil {
			t.Fatal(err)
		} else if err := os.WriteFile(filepath.Join(top, "src/CMakeLists.txt"), []byte(command), 0o666); err != nil {
			t.Fatal(err)
		}
		have := Settings{
			"CMAKE_HOME_DIRECTORY": {Value: top}, "CMAKE_ROOT": {Value: "/usr/share/cmake"}, "Found_DIR": {Value: "/opt"},
		}
		if got := ReadScripts(have, nil, false).MayGive("SIZE", "4"); got != want {
			t.Errorf("%s may give the value: %v", command, got)
		}
	}
}
