# Development programs that fit and measure the ranking of digests, without a language model.
foreach(name IN ITEMS fit_salience digest_benchmark)
  add_executable(${name} ${name}.cc)
  target_link_libraries(${name} PRIVATE seqsplit_calibration seqsplit_selection CLI11::CLI11)
endforeach()
