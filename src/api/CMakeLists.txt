find_package(prometheus-cpp REQUIRED)
seqsplit_add_module(api WITH_SUBDIRECTORIES
                    DEPENDS seqsplit_base seqsplit_citations seqsplit_cluster seqsplit_documents
                            seqsplit_plan seqsplit_selection seqsplit_grammar seqsplit_tokenizer
                            seqsplit_directory seqsplit_http_client seqsplit_library seqsplit_search seqsplit_audit
                            Boost::headers nlohmann_json::nlohmann_json
                            OpenSSL::SSL prometheus-cpp::core spdlog::spdlog)
target_link_libraries(seqsplit_api PUBLIC seqsplit_comparison seqsplit_exports seqsplit_reviews)
# g++ 12 reports a false positive for the frame allocator of Asio's coroutines.
target_compile_options(seqsplit_api PUBLIC $<$<CXX_COMPILER_ID:GNU>:-Wno-mismatched-new-delete>)

file(GLOB asset_paths CONFIGURE_DEPENDS web/*)
find_file(MARKED_SCRIPT marked.umd.js PATHS /usr/share/javascript/marked REQUIRED)
list(APPEND asset_paths ${MARKED_SCRIPT})
foreach(asset_path IN LISTS asset_paths)
  cmake_path(GET asset_path FILENAME asset_name)
  string(MAKE_C_IDENTIFIER "GetWebAsset_${asset_name}" asset_function)
  seqsplit_embed_file(seqsplit_api ${asset_function} ${asset_path})
  string(APPEND asset_declarations "std::string_view ${asset_function}();\n")
  string(APPEND asset_entries "{\"${asset_name}\", ${asset_function}()},")
endforeach()
file(CONFIGURE OUTPUT web_assets.cc @ONLY CONTENT [[
#include "api/web_assets.h"
namespace seqsplit {
@asset_declarations@
std::map<std::string_view, std::string_view> ListWebAssets() { return {@asset_entries@}; }
}  // namespace seqsplit
]])
target_sources(seqsplit_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/web_assets.cc)
