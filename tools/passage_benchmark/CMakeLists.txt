# Development programs that drive passage selection without a cluster.
add_executable(dump_embeddings dump_embeddings.cc)
target_link_libraries(dump_embeddings PRIVATE seqsplit_selection)
add_executable(passage_benchmark passage_benchmark.cc)
target_link_libraries(passage_benchmark PRIVATE seqsplit_calibration seqsplit_selection CLI11::CLI11)
