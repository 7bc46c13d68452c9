add_executable(link_benchmark EXCLUDE_FROM_ALL main.cc)
target_link_libraries(link_benchmark PRIVATE seqsplit_net CLI11::CLI11)
