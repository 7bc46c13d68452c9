seqsplit_add_module(cluster DEPENDS seqsplit_base seqsplit_plan nlohmann_json::nlohmann_json
                                    PkgConfig::xxhash)
add_subdirectory(gateway)
add_subdirectory(scheduler)
add_subdirectory(worker)
add_subdirectory(spans)
add_subdirectory(heads)
add_subdirectory(replication)
add_subdirectory(planner)
