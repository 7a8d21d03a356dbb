# file(GLOB_RECURSE), with an empty file in the place of each of quarry_links. It is defined anew at each call, so it
# has the caller's policies.
function(quarry_walk quarry_result)
  cmake_policy(GET CMP0009 quarry_policy)
  list(FIND ARGN FOLLOW_SYMLINKS quarry_follows)
  if(NOT quarry_policy MATCHES "^NEW$" OR quarry_follows GREATER -1)
    set(quarry_links "") # this walk would enter them
  endif()

  # Any walk follows the links on its way to where it starts. So does a flat glob, which asks about no others.
  string(REGEX REPLACE "LIST_DIRECTORIES;[^;]*" "" quarry_flat "${ARGN}")
  file(GLOB quarry_found ${quarry_flat})

  foreach(quarry_link IN LISTS quarry_links)
    string(MD5 quarry_key "${quarry_link}")
    file(RENAME "${quarry_link}" "/build/.quarry-${quarry_key}")
    file(WRITE "${quarry_link}" "")
  endforeach()
  file(GLOB_RECURSE quarry_found ${ARGN})
  foreach(quarry_link IN LISTS quarry_links)
    string(MD5 quarry_key "${quarry_link}")
    file(RENAME "/build/.quarry-${quarry_key}" "${quarry_link}")
  endforeach()
  set(${quarry_result} "${quarry_found}" PARENT_SCOPE)
endfunction()
