if(SEQSPLIT_BUILD_TESTS)
  seqsplit_add_module(simulator DEPENDS seqsplit_cluster seqsplit_store Threads::Threads
                      EXCLUDE "/main\\.cc$")
  add_subdirectory(scenarios)
  add_executable(simulate main.cc)
  target_link_libraries(simulate PRIVATE seqsplit_simulator CLI11::CLI11)
endif()
