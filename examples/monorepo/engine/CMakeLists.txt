cmake_minimum_required(VERSION 3.20)
project(engine CXX)
add_executable(primes primes.cc)

enable_testing()
add_test(NAME below-ten COMMAND primes 10)
set_tests_properties(below-ten PROPERTIES PASS_REGULAR_EXPRESSION "^2\n3\n5\n7\n$")
