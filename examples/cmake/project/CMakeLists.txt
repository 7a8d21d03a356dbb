cmake_minimum_required(VERSION 3.16)
project(primes C)

# A program that the build makes, and then runs to write a header.
add_executable(sieve sieve.c)
add_custom_command(OUTPUT table.h COMMAND sieve > table.h DEPENDS sieve)

add_library(lookup STATIC lookup.c table.h)
target_include_directories(lookup PRIVATE ${CMAKE_CURRENT_BINARY_DIR})

add_executable(primes main.c)
target_link_libraries(primes lookup)
install(TARGETS primes)

enable_testing()
add_test(NAME primes COMMAND primes)
