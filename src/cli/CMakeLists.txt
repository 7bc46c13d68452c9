# Subcommands register themselves from static constructors, so they are linked as object files.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "_test\\.cc$")
add_executable(seqsplit ${sources})
target_compile_definitions(seqsplit PRIVATE SEQSPLIT_VERSION="${PROJECT_VERSION}")
target_link_libraries(seqsplit PRIVATE CLI11::CLI11 nlohmann_json::nlohmann_json spdlog::spdlog)
foreach(module base kernels tokenizer model plan engine store net cluster node documents api)
  target_link_libraries(seqsplit PRIVATE $<TARGET_NAME_IF_EXISTS:seqsplit_${module}>)
endforeach()
