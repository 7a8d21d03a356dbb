# known-bug nested-install-varies nondeterministic
# An ExternalProject installs a program. Right: --check passes (generators.md, "Edges that do not repeat"). CONTROL=1 installs nothing.
. "$(dirname "$0")/_clients.sh"
H='cmake_minimum_required(VERSION 3.20)'
put CMakeLists.txt "$H" 'project(p NONE)' 'include(ExternalProject)' \
	"ExternalProject_Add(dep SOURCE_DIR \${CMAKE_SOURCE_DIR}/dep CMAKE_ARGS -DCMAKE_INSTALL_PREFIX=\${CMAKE_BINARY_DIR} $(trigger || echo 'INSTALL_COMMAND true'))"
put dep/CMakeLists.txt "$H" 'project(d C)' 'add_executable(d main.c)' 'install(TARGETS d)'
put dep/main.c 'int main(void) { return 0; }'
cluster
prepare init
prepare build 'build.json^build-directory'
succeeds build 'build.json^build-directory' --check
