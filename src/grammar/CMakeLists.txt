include(${PROJECT_SOURCE_DIR}/cmake/xgrammar.cmake)
seqsplit_add_module(grammar DEPENDS seqsplit_base seqsplit_plan seqsplit_tokenizer Boost::headers
                                    nlohmann_json::nlohmann_json TEST_DEPENDS xgrammar)
target_link_libraries(seqsplit_grammar PRIVATE xgrammar)
