seqsplit_add_module(selection DEPENDS seqsplit_model seqsplit_plan Boost::headers PkgConfig::pcre2
                                      PkgConfig::utf8proc)
seqsplit_embed_file(seqsplit_selection GetRequestExamplesText request_examples.txt)
seqsplit_embed_file(seqsplit_selection GetRequestWordsText request_words.txt)
# At -O2, g++ 12 does not vectorise the loops over a row.
set_source_files_properties(request_classifier.cc sentence_encoder.cc text_embedding.cc
                            PROPERTIES COMPILE_OPTIONS -O3)
