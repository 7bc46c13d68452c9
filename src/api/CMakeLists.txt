find_package(CURL REQUIRED)
find_package(prometheus-cpp REQUIRED)
seqsplit_add_module(api DEPENDS seqsplit_base seqsplit_documents seqsplit_plan seqsplit_tokenizer Boost::headers CURL::libcurl
                                nlohmann_json::nlohmann_json OpenSSL::SSL prometheus-cpp::core
                                spdlog::spdlog)
# g++ 12 reports a false positive for the frame allocator of Asio's coroutines.
target_compile_options(seqsplit_api PUBLIC $<$<CXX_COMPILER_ID:GNU>:-Wno-mismatched-new-delete>)
