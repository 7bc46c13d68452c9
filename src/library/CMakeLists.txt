seqsplit_add_module(library DEPENDS seqsplit_base seqsplit_cluster seqsplit_selection
                                    nlohmann_json::nlohmann_json spdlog::spdlog)
