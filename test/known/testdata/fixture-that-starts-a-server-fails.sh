#!/bin/bash
# known-bug fixture-leaves-a-server expected: quarry test to succeed
# A CTest fixture's setup copies a directory of pages and starts a server, a test asks that server, and the cleanup stops
# it. CTest passes, so "quarry test" must pass too. The setup runs again in its step, since "cp -r" has asked for
# the status of two sources. Its first server still has the port, so it fails, and the message blames the sources' times.
# CONTROL=1 leaves out the copy.
. "$(dirname "$0")/_user.sh"

port=$(python3 -c 'import socket; print(socket.create_server(("127.0.0.1", 0)).getsockname()[1])')
put pages/one 1
put pages/two 2
put server.py <<EOF
import os, signal, socket, sys
listener = socket.create_server(("127.0.0.1", $port))
if child := os.fork():
    sys.exit(print(child, file=open("pid", "w"), flush=True))
signal.alarm(60)
os.closerange(0, 3)
while True:
    listener.accept()
EOF
script start.sh "$(! trigger || echo 'cp -r "$1/pages" . &&') python3 \"\$1/server.py\""
cmake_project <<EOF
add_test(NAME start COMMAND \${CMAKE_SOURCE_DIR}/start.sh \${CMAKE_SOURCE_DIR})
add_test(NAME ask COMMAND python3 -c "import socket; socket.create_connection(('127.0.0.1', $port))")
add_test(NAME stop COMMAND sh -c "kill \$(cat pid)")
set_tests_properties(start PROPERTIES FIXTURES_SETUP server)
set_tests_properties(ask PROPERTIES FIXTURES_REQUIRED server)
set_tests_properties(stop PROPERTIES FIXTURES_CLEANUP server)
EOF
begin
own_tests pass
succeeds test
