find_path(DTL_INCLUDE_DIRECTORY dtl/dtl.hpp REQUIRED)
seqsplit_add_module(comparison DEPENDS seqsplit_exports seqsplit_selection PkgConfig::xxhash)
target_include_directories(seqsplit_comparison SYSTEM PRIVATE ${DTL_INCLUDE_DIRECTORY})
if(SEQSPLIT_BUILD_TESTS)
  target_compile_definitions(comparison_test PRIVATE SAMPLES_DIRECTORY="${PROJECT_SOURCE_DIR}/samples")
endif()
# Clang 19 rejects dtl's unused Diff::enableTrivial, a const function that assigns a member.
target_compile_options(seqsplit_comparison PRIVATE $<$<CXX_COMPILER_ID:Clang>:-fdelayed-template-parsing>)
