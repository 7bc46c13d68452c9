# A GGUF file without its suffix could not be copied

**Found by** the code reviewer. A joining node copied a file such as `sha256-...`, opened its directory as a safetensors model, and retried for ever.

**Cause.** The copier decided by the suffix, and the loader by the type of the path.

**Fix.** A copy is a directory model if it has `config.json`, which the loader requires of one.

**Test.** `test_gguf_file_without_its_suffix_is_copied` in `tests/models/test_model_files.py`.
