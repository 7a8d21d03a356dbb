#!/bin/bash
# known-bug compdb-and-precompiled-headers expected: a command that compiles
# A CMake project has target_precompile_headers. The file of "quarry compdb" has the user's paths and the generated
# headers, so its command must compile the source on the user's machine. The generated cmake_pch.h still includes
# /build/project/common.h, so an editor finds no header for any file of that target. A unity build fails in the same way.
# CONTROL=1 includes that header with a flag.
. "$(dirname "$0")/_user.sh"

put common.h '#define OK 0'
put app.c 'int main(void) { return OK; }'
cmake_project <<EOF
add_executable(app app.c)
$(trigger && echo 'target_precompile_headers(app PRIVATE common.h)' ||
	echo 'target_compile_options(app PRIVATE -include ${CMAKE_SOURCE_DIR}/common.h)')
EOF
begin
reference
compdb_works
