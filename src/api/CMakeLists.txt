find_package(prometheus-cpp REQUIRED)
seqsplit_add_module(api DEPENDS seqsplit_base seqsplit_plan nlohmann_json::nlohmann_json
                                prometheus-cpp::core)
