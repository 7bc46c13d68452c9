# The parsers of PDF, ZIP and XML are linked into this executable only.
pkg_check_modules(parsers REQUIRED IMPORTED_TARGET poppler-cpp libzip pugixml)
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(seqsplit-convert ${sources})
target_link_libraries(seqsplit-convert PRIVATE seqsplit_base Boost::headers
                                               nlohmann_json::nlohmann_json PkgConfig::parsers)
