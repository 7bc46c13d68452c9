# The parsers and the OCR engine are linked into this executable only.
pkg_check_modules(parsers REQUIRED IMPORTED_TARGET
                  gmime-3.0 gumbo icu-i18n lept libseccomp libzip poppler pugixml)
# tesseract.pc also lists libarchive, which only the shared library itself needs.
seqsplit_add_module(converter WITH_SUBDIRECTORIES EXCLUDE "/main\\.cc$"
                    DEPENDS seqsplit_base Boost::headers PkgConfig::parsers tesseract gomp)
if(SEQSPLIT_SANITIZERS)
  # Poppler does not export the type information that this check needs.
  target_compile_options(seqsplit_converter PRIVATE -fno-sanitize=vptr)
endif()
add_executable(seqsplit-convert main.cc)
target_link_libraries(seqsplit-convert PRIVATE seqsplit_converter nlohmann_json::nlohmann_json)
