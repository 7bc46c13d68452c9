cmake_minimum_required(VERSION 3.25)
project(seqsplit VERSION 0.4.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_CXX_FLAGS_RELEASE "-O2")
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()

option(SEQSPLIT_BUILD_TESTS "Build the C++ tests" ON)
set(SEQSPLIT_SANITIZERS "" CACHE STRING "Value of -fsanitize, such as address,undefined or thread")

# Bit-exact results require that the compiler never fuses a multiplication with an addition.
add_compile_options(-ffp-contract=off -fno-math-errno -Wall -Wextra -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # g++ 12 reports false positives for these in std::string and the AVX-512 intrinsic headers.
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized -Wno-psabi)
  # Asio's fences, which ThreadSanitizer ignores, are redundant with its locks.
  if(SEQSPLIT_SANITIZERS STREQUAL "thread")
    add_compile_options(-Wno-tsan)
    add_compile_options("SHELL:-include ${PROJECT_SOURCE_DIR}/cmake/protobuf_thread_sanitizer.h")
  endif()
endif()
if(SEQSPLIT_SANITIZERS)
  add_compile_options(-fsanitize=${SEQSPLIT_SANITIZERS} -fno-sanitize-recover=all -g1)
  add_link_options(-fsanitize=${SEQSPLIT_SANITIZERS})
endif()

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

file(GLOB module_files CONFIGURE_DEPENDS src/*/CMakeLists.txt tools/*/CMakeLists.txt)
foreach(module_file IN LISTS module_files)
  cmake_path(GET module_file PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

include(cmake/packaging.cmake)
