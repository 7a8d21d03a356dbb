#!/bin/bash
# known-bug compdb-lacks-a-header expected: a command that compiles
# A CMake project has configure_file write config.h among its sources, where git ignores it. The file of "quarry compdb"
# has the generated headers, so its command must compile the source on the user's machine. config.h is nowhere.
# CONTROL=1 writes it in the build directory.
. "$(dirname "$0")/_user.sh"

put .gitignore config.h
put config.h.in '#define OK 0'
put app.c '#include <config.h>' 'int main(void) { return OK; }'
dir=\${CMAKE_$(trigger && echo SOURCE || echo BINARY)_DIR}
cmake_project <<EOF
configure_file(config.h.in $dir/config.h)
add_executable(app app.c)
target_include_directories(app PRIVATE $dir)
EOF
begin
reference
compdb_works
