seqsplit_add_module(link_relay DEPENDS seqsplit_base EXCLUDE "/main\\.cc$")
target_include_directories(seqsplit_link_relay PUBLIC ${PROJECT_SOURCE_DIR}/tools)
add_executable(link_relay main.cc)
target_link_libraries(link_relay PRIVATE seqsplit_link_relay)
