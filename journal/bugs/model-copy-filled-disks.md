# A model that did not fit filled every disk

**Found by** the code reviewer. All other nodes copied the new model until their disks were full, and kept the partial files. With fewer than two
nodes storing, every request got 503.

**Cause.** Only span files and the weight cache checked the free space, each in its own way. Copies and downloads of models and of the encoder did not.

**Fix.** `CheckFreeSpace` serves all of them. A transfer checks its missing bytes before it starts, and again for each block, because other programs
write too. One that cannot be written is deleted. Only an interrupted one stays, to be continued.

**Cost.** A disk with under 1 GiB to spare takes no model.

**Tests.** `test_copy_that_would_use_the_reserve_fails_and_leaves_no_file` and its twin for downloads, in `tests/models/test_model_files.py`.
