seqsplit_add_module(model
  DEPENDS seqsplit_base seqsplit_kernels seqsplit_tokenizer seqsplit_http_client PkgConfig::xxhash
          nlohmann_json::nlohmann_json spdlog::spdlog)
# At -O2, g++ 12 does not vectorise the loops over a row.
set_source_files_properties(tensor.cc weight_converter.cc PROPERTIES COMPILE_OPTIONS -O3)
