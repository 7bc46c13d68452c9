# A relative model path was sent to the hub

**Found by** the code reviewer. With `model = "models/local"` beside the configuration file, a node asked the hub for that repository.

**Cause.** Only options of the path type were resolved against the file's directory. `model` and `encoder` also take names.

**Fix.** Their value is a path if it exists there, which is the rule by which `init` writes them.

**Test.** `test_relative_model_path_starts_at_the_configuration_file` in `tests/operations/test_restarts.py`.
