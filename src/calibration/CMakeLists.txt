seqsplit_add_module(calibration DEPENDS seqsplit_engine seqsplit_selection Boost::headers
                                        PkgConfig::utf8proc)
set(samples ${PROJECT_SOURCE_DIR}/samples)
seqsplit_embed_file(seqsplit_calibration GetSupplyAgreementText ${samples}/supply-agreement.txt)
seqsplit_embed_file(seqsplit_calibration GetOfficeLeaseText ${samples}/office-lease.txt)
seqsplit_embed_file(seqsplit_calibration GetSoftwareSubscriptionText
                    ${samples}/software-subscription.txt)
seqsplit_embed_file(seqsplit_calibration GetSampleQuestionsText ${samples}/questions.jsonl)
seqsplit_embed_file(seqsplit_calibration GetHardQuestionsText ${samples}/hard_questions.jsonl)
