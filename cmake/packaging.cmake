# Install rules and packages; see scripts/package. `cmake --install` installs the component
# `program`, which is also the Debian package. The archive adds the component `libraries`.

# Installs packaging/NAME as NAME.gz, compressed as Debian policy requires.
function(seqsplit_install_compressed name destination)
  set(source ${PROJECT_SOURCE_DIR}/packaging/${name})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  execute_process(COMMAND gzip -9n INPUT_FILE ${source} OUTPUT_FILE ${PROJECT_BINARY_DIR}/${name}.gz
                  COMMAND_ERROR_IS_FATAL ANY)
  install(FILES ${PROJECT_BINARY_DIR}/${name}.gz DESTINATION ${destination} COMPONENT program)
endfunction()

set(installed_programs seqsplit seqsplit-convert)
set(library_directory lib/seqsplit)
foreach(program IN LISTS installed_programs)
  set_target_properties(${program} PROPERTIES INSTALL_RPATH "$ORIGIN/../${library_directory}"
                                              BUILD_WITH_INSTALL_RPATH ON)
  # Unlike RUNPATH, RPATH applies to the libraries' own dependencies.
  target_link_options(${program} PRIVATE -Wl,--disable-new-dtags)
endforeach()

install(TARGETS ${installed_programs} RUNTIME_DEPENDENCY_SET libraries
        RUNTIME DESTINATION bin COMPONENT program)
install(FILES packaging/seqsplit.service packaging/seqsplit-backup.service
              packaging/seqsplit-backup.timer
        DESTINATION lib/systemd/system COMPONENT program)
install(FILES README.md CHANGELOG.md packaging/copyright DESTINATION share/doc/seqsplit
        COMPONENT program)
install(FILES python/README.md DESTINATION share/doc/seqsplit/python COMPONENT program)
install(FILES /usr/share/doc/libjs-marked/copyright DESTINATION share/doc/seqsplit
        RENAME marked-copyright COMPONENT program)
install(FILES /usr/share/doc/libdtl-dev/copyright DESTINATION share/doc/seqsplit
        RENAME dtl-copyright COMPONENT program)
install(FILES LICENSE DESTINATION share/doc/seqsplit COMPONENT libraries EXCLUDE_FROM_ALL)
seqsplit_install_compressed(changelog share/doc/seqsplit)
foreach(program IN LISTS installed_programs)
  seqsplit_install_compressed(${program}.1 share/man/man1)
endforeach()
install(DIRECTORY docs samples DESTINATION share/doc/seqsplit COMPONENT program)
# The C library has to be the one that matches the machine's loader.
install(RUNTIME_DEPENDENCY_SET libraries
        PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|dl|m|pthread|resolv|rt)\\.so"
        LIBRARY DESTINATION ${library_directory} COMPONENT libraries EXCLUDE_FROM_ALL)
install(SCRIPT packaging/copy_library_licenses.cmake COMPONENT libraries EXCLUDE_FROM_ALL)

set(CPACK_PACKAGE_CONTACT "The seqsplit authors <maintainers@seqsplit.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "One private language model across an office's CPU machines")
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION
    "Splits each long document over the machines of a cluster, and serves the\nanswer through an OpenAI-compatible API and a web page.")
set(CPACK_PACKAGE_FILE_NAME seqsplit-${PROJECT_VERSION}-linux-${CMAKE_SYSTEM_PROCESSOR})
set(CPACK_STRIP_FILES ON)
set(CPACK_COMPONENTS_GROUPING ALL_COMPONENTS_IN_ONE)
set(CPACK_ARCHIVE_COMPONENT_INSTALL ON)
set(CPACK_COMPONENT_INCLUDE_TOPLEVEL_DIRECTORY ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "ca-certificates, passwd, poppler-data, tzdata")
# For documents: fonts to render pages for OCR; .doc, ODT and RTF; OCR; hyphenated words.
string(APPEND CPACK_DEBIAN_PACKAGE_DEPENDS
       ", fonts-urw-base35, libreoffice-writer, tesseract-ocr-eng, wamerican")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA packaging/debian/*)
include(CPack)
