add_executable(numerics_digest main.cc)
target_link_libraries(numerics_digest PRIVATE seqsplit_engine)

# numerics_digest_arm is the same program, cross-compiled and statically linked for qemu-aarch64. It
# needs only header-only libraries. It is built on request, by tests/models/test_instruction_sets.py.
find_program(ARM_COMPILER aarch64-linux-gnu-g++)
if(NOT ARM_COMPILER)
  return()
endif()

set(source_root ${PROJECT_SOURCE_DIR}/src)
get_target_property(sources seqsplit_kernels SOURCES)
foreach(stem
        engine/attention_batch engine/block_codec engine/context_chunks engine/forward_pass
        engine/row_clusters engine/block_arena engine/encoded_context engine/token_tree
        engine/gaussian_quantizer engine/kv_cache engine/layer_operations engine/memory_pools
        engine/plan_runner engine/runtime engine/sampling engine/slab_memory model/tensor
        engine/feed_forward engine/per_layer_input model/weight_checksums
        plan/chunk_layout plan/context plan/mask plan/plan plan/sequence_layout)
  list(APPEND sources ${source_root}/${stem}.cc)
endforeach()
list(APPEND sources ${CMAKE_CURRENT_SOURCE_DIR}/main.cc ${CMAKE_CURRENT_SOURCE_DIR}/empty_tokenizer.cc)

# The engine's options include the project's, and with them the floating-point rules.
foreach(source IN LISTS sources)
  string(MD5 object ${source})
  add_custom_command(
    OUTPUT ${object}.o
    COMMAND ${CMAKE_CXX_COMPILER_LAUNCHER} ${ARM_COMPILER} -std=c++23 -O2
            "$<FILTER:$<TARGET_PROPERTY:seqsplit_engine,COMPILE_OPTIONS>,EXCLUDE,sanitize>"
            -ffunction-sections -DFMT_HEADER_ONLY -I${source_root} -idirafter /usr/include
            -MD -MF ${object}.d -c ${source} -o ${object}.o
    DEPENDS ${source}
    DEPFILE ${object}.d
    COMMENT "Cross-compiling ${source}"
    COMMAND_EXPAND_LISTS VERBATIM)
  list(APPEND objects ${object}.o)
endforeach()
set(program ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/numerics_digest_arm)
add_custom_command(
  OUTPUT ${program}
  COMMAND ${ARM_COMPILER} -static -Wl,--gc-sections ${objects} -o ${program}
  DEPENDS ${objects})
add_custom_target(build_numerics_digest_arm DEPENDS ${program})
