# The tests failed on a new machine

**Found by** the first run of `scripts/test` on a new machine. Twelve tests that download a model failed with
"OverflowError: timeout is too large".

**Cause.** `requirements-dev.txt` pinned nothing. A new environment got httpx2 2.19.0, an indirect dependency, which overflows on a
large `HF_HUB_ETAG_TIMEOUT`. With 2.18.5 the same tests pass.

**Fix.** `constraints-dev.txt` pins every package, the indirect ones too. It is a constraints file, so a package that a platform does not
need is not installed there. Changing the variable in the tests would have hidden this one case, and left the next release of any
other package free to break them.

**Test.** `tests/project/test_pinned_dependencies.py` follows the dependencies of the installed packages, and fails for one without a pin.
