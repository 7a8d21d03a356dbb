# known-bug nested-probe-of-native means the processor
# An ExternalProject only asks whether the compiler knows -march=native, and builds nothing with it.
# Right: it is built, as by ninja. CONTROL=1 asks about another flag.
. "$(dirname "$0")/_user.sh"
put sub/CMakeLists.txt 'cmake_minimum_required(VERSION 3.20)' 'project(s C)' 'include(CheckCCompilerFlag)' \
	"check_c_compiler_flag($(trigger && echo -march=native || echo -O2) HAS)"
cmake_project <<'EOF'
include(ExternalProject)
ExternalProject_Add(sub SOURCE_DIR ${CMAKE_SOURCE_DIR}/sub INSTALL_COMMAND "")
EOF
begin
try build build.json^build-directory || wrong "a build" "$(grep -m 1 -o 'means the processor' "$T/log" || told)"
