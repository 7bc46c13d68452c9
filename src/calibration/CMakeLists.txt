seqsplit_add_module(calibration DEPENDS seqsplit_engine)
foreach(sample SupplyAgreement:supply-agreement OfficeLease:office-lease
               SoftwareSubscription:software-subscription)
  string(REPLACE ":" ";" names ${sample})
  list(GET names 0 identifier)
  list(GET names 1 stem)
  seqsplit_embed_file(seqsplit_calibration Get${identifier}Text ${PROJECT_SOURCE_DIR}/samples/${stem}.txt)
endforeach()
