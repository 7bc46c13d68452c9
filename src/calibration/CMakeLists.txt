seqsplit_add_module(calibration WITH_SUBDIRECTORIES DEPENDS seqsplit_engine seqsplit_selection
                                                            Boost::headers PkgConfig::utf8proc)
set(samples ${PROJECT_SOURCE_DIR}/samples)
seqsplit_embed_file(seqsplit_calibration GetSupplyAgreementText ${samples}/supply-agreement.txt)
seqsplit_embed_file(seqsplit_calibration GetOfficeLeaseText ${samples}/office-lease.txt)
seqsplit_embed_file(seqsplit_calibration GetSoftwareSubscriptionText
                    ${samples}/software-subscription.txt)
seqsplit_embed_file(seqsplit_calibration GetSampleQuestionsText ${samples}/questions.jsonl)
seqsplit_embed_file(seqsplit_calibration GetHardQuestionsText ${samples}/hard_questions.jsonl)
seqsplit_embed_file(seqsplit_calibration GetRoutingRequestsText routing/requests.txt)
seqsplit_embed_file(seqsplit_calibration GetRoutingFragmentsText routing/fragments.txt)
# At -O2, g++ 12 does not vectorise the loops over a row.
set_source_files_properties(routing/logistic_regression.cc PROPERTIES COMPILE_OPTIONS -O3)
