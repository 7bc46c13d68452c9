# Development programs that drive passage selection without a cluster.
add_executable(dump_embeddings dump_embeddings.cc)
target_link_libraries(dump_embeddings PRIVATE seqsplit_selection)
