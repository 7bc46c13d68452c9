seqsplit_extend_module(simulator scenarios)
target_compile_definitions(scenarios_test PRIVATE SCENARIO_DIRECTORY="${CMAKE_CURRENT_SOURCE_DIR}")
