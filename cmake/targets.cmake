# Sets `sources` and `test_sources` to the current directory's *.cc files without those that match
# the regular expression in the variable named `exclusion`, if it is set. Further arguments are
# additional glob patterns.
macro(seqsplit_list_sources exclusion)
  file(GLOB sources CONFIGURE_DEPENDS *.cc ${ARGN})
  if(${exclusion})
    list(FILTER sources EXCLUDE REGEX "${${exclusion}}")
  endif()
  set(test_sources ${sources})
  list(FILTER sources EXCLUDE REGEX "_test[.]cc$")
  list(FILTER test_sources INCLUDE REGEX "_test[.]cc$")
endmacro()

# Builds `test_sources` into the executable NAME_test, linked with the further arguments.
function(seqsplit_add_tests name)
  if(SEQSPLIT_BUILD_TESTS AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main)
    # ctest starts the highest cost first. The longest tests, of up to 4 minutes, are the simulator's.
    set(cost 0)
    if(name MATCHES "^(simulator|scenarios)$")
      set(cost 100)
    endif()
    gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                         PROPERTIES COST ${cost})
  endif()
endfunction()

# seqsplit_extend_module(MODULE NAME [TEST_DEPENDS target...])
#
# Adds the current directory's sources to the library of MODULE, and builds its tests as NAME_test.
function(seqsplit_extend_module module name)
  cmake_parse_arguments(PARSE_ARGV 2 arg "" "" "TEST_DEPENDS")
  seqsplit_list_sources(arg_EXCLUDE)
  target_sources(seqsplit_${module} PRIVATE ${sources})
  seqsplit_add_tests(${name} seqsplit_${module} ${arg_TEST_DEPENDS})
endfunction()

# seqsplit_add_module(NAME [DEPENDS target...] [TEST_DEPENDS target...] [EXCLUDE regex]
#                     [WITH_SUBDIRECTORIES])
#
# Builds the current directory's *.cc and *.proto files into the library seqsplit_NAME, and its
# *_test.cc files into the executable NAME_test. Files that match EXCLUDE are left out of both.
# WITH_SUBDIRECTORIES adds the *.cc files of the immediate subdirectories.
function(seqsplit_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "WITH_SUBDIRECTORIES" "EXCLUDE" "DEPENDS;TEST_DEPENDS")
  if(arg_WITH_SUBDIRECTORIES)
    set(subdirectory_pattern */*.cc)
  endif()
  seqsplit_list_sources(arg_EXCLUDE ${subdirectory_pattern})

  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  file(GLOB schemas CONFIGURE_DEPENDS *.proto)
  foreach(schema IN LISTS schemas)
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${schema})
    string(REGEX REPLACE "\\.proto$" "" stem ${stem})
    add_custom_command(
      OUTPUT ${generated_directory}/${stem}.pb.cc ${generated_directory}/${stem}.pb.h
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${generated_directory} ${schema}
      DEPENDS ${schemas})
    list(APPEND sources ${generated_directory}/${stem}.pb.cc)
  endforeach()

  add_library(seqsplit_${name} STATIC ${sources})
  target_include_directories(seqsplit_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(seqsplit_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(seqsplit_${name} PUBLIC ${arg_DEPENDS})
  if(schemas)
    target_link_libraries(seqsplit_${name} PUBLIC protobuf::libprotobuf)
  endif()

  seqsplit_add_tests(${name} seqsplit_${name} ${arg_TEST_DEPENDS})
endfunction()

# seqsplit_embed_file(TARGET FUNCTION_NAME PATH)
#
# Defines `std::string_view seqsplit::FUNCTION_NAME()` in TARGET. It returns the bytes of PATH.
function(seqsplit_embed_file target function_name path)
  cmake_path(ABSOLUTE_PATH path)
  set(source ${PROJECT_BINARY_DIR}/generated/embedded/${function_name}.cc)
  file(CONFIGURE OUTPUT ${source} @ONLY CONTENT [[
#include <string_view>
asm(".pushsection .rodata\n@function_name@Begin: .incbin \"@path@\"\n@function_name@End:\n.popsection");
extern "C" __attribute__((visibility("hidden"))) const char @function_name@Begin[], @function_name@End[];
namespace seqsplit {
std::string_view @function_name@() { return {@function_name@Begin, @function_name@End}; }
}  // namespace seqsplit
]])
  set_source_files_properties(${source} PROPERTIES OBJECT_DEPENDS ${path})
  target_sources(${target} PRIVATE ${source})
endfunction()
