seqsplit_add_module(selection WITH_SUBDIRECTORIES DEPENDS seqsplit_engine Boost::headers
                                                          PkgConfig::pcre2 PkgConfig::utf8proc)
seqsplit_embed_file(seqsplit_selection GetScopePromptText routing/scope_prompt.txt)
seqsplit_embed_file(seqsplit_selection GetSalienceWeightsText digest/salience_weights.json)
# At -O2, g++ 12 does not vectorise the loops over a row.
set_source_files_properties(sentence_encoder.cc text_embedding.cc
                            PROPERTIES COMPILE_OPTIONS -O3)
