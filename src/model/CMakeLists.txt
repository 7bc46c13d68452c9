find_package(CURL REQUIRED)
seqsplit_add_module(model
  DEPENDS seqsplit_base $<TARGET_NAME_IF_EXISTS:seqsplit_kernels> $<TARGET_NAME_IF_EXISTS:seqsplit_tokenizer> CURL::libcurl PkgConfig::xxhash
          nlohmann_json::nlohmann_json spdlog::spdlog
  TEST_DEPENDS Boost::headers)
