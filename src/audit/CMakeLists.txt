find_package(ZLIB REQUIRED GLOBAL)
seqsplit_add_module(audit DEPENDS seqsplit_base seqsplit_cluster seqsplit_library ZLIB::ZLIB
                                  nlohmann_json::nlohmann_json spdlog::spdlog)
