# Development programs that drive the engine without a cluster.
foreach(program dump_logits executor_benchmark speculation_benchmark step_benchmark weight_agreement)
  add_executable(${program} ${program}.cc)
  target_link_libraries(${program} PRIVATE seqsplit_engine CLI11::CLI11)
endforeach()
target_link_libraries(weight_agreement PRIVATE seqsplit_calibration)
target_link_libraries(executor_benchmark PRIVATE seqsplit_calibration seqsplit_cluster)
