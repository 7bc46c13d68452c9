# Subcommands register themselves from static constructors, so they are linked as object files.
seqsplit_list_sources(no_exclusion)
add_executable(seqsplit ${sources})
target_compile_definitions(seqsplit PRIVATE SEQSPLIT_VERSION="${PROJECT_VERSION}")
target_link_libraries(seqsplit PRIVATE seqsplit_api seqsplit_calibration seqsplit_extraction seqsplit_node
                                       seqsplit_backup seqsplit_restore
                                       PkgConfig::utf8proc CLI11::CLI11 nlohmann_json::nlohmann_json spdlog::spdlog)
seqsplit_embed_file(seqsplit GetSampleContractText ${PROJECT_SOURCE_DIR}/samples/supply-agreement.txt)

list(APPEND test_sources failover_client.cc node_probes.cc)
seqsplit_add_tests(cli seqsplit_api)
