# The parsers of PDF, ZIP and XML are linked into this executable only.
pkg_check_modules(parsers REQUIRED IMPORTED_TARGET poppler-cpp libzip pugixml libseccomp)
seqsplit_add_module(converter EXCLUDE "/main\\.cc$"
                    DEPENDS seqsplit_base Boost::headers PkgConfig::parsers)
add_executable(seqsplit-convert main.cc)
target_link_libraries(seqsplit-convert PRIVATE seqsplit_converter nlohmann_json::nlohmann_json)
