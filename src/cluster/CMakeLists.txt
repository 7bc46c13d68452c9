seqsplit_add_module(cluster DEPENDS seqsplit_base seqsplit_plan nlohmann_json::nlohmann_json
                                    PkgConfig::xxhash)
add_subdirectory(session)
add_subdirectory(replication)
add_subdirectory(planner)
