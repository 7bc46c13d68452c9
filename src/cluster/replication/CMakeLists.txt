# These sources and the rest of cluster/ use each other, so they are one library.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
set(test_sources ${sources})
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
list(FILTER test_sources INCLUDE REGEX "_test\\.cc$")
target_sources(seqsplit_cluster PRIVATE ${sources})

if(SEQSPLIT_BUILD_TESTS AND test_sources)
  add_executable(replication_test ${test_sources})
  target_link_libraries(replication_test PRIVATE seqsplit_store GTest::gmock GTest::gtest_main)
  gtest_discover_tests(replication_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60)
endif()
