seqsplit_add_module(plan DEPENDS seqsplit_base nlohmann_json::nlohmann_json)
