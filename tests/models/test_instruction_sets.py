"""Every kernel path gives the same bits through the whole engine, including Arm under qemu."""

import json
import os
import platform
import subprocess
from pathlib import Path

import pytest

BUILD_DIRECTORY = Path(__file__).parents[2] / "build"
BINARY_DIRECTORY = BUILD_DIRECTORY / "bin"
BENCH_COMMAND = [BINARY_DIRECTORY / "seqsplit", "bench", "--model", "random:tiny", "--threads", "2"]
SHORT_RUN = ["--tokens", "200", "--answer-tokens", "2"]
requires_x86 = pytest.mark.skipif(platform.machine() != "x86_64", reason="emulates from x86-64")


def read_digests(*command):
    """Returns the numerics version and the digests, by instruction set."""
    output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    return dict(line.split(" ", 1) for line in output.splitlines())


def run_bench(arguments, kernels=""):
    environment = {**os.environ, "SEQSPLIT_KERNELS": kernels}
    return subprocess.run(
        [*BENCH_COMMAND, *arguments], env=environment, capture_output=True, text=True, check=False
    )


@pytest.fixture(scope="module")
def native_digests():
    return read_digests(BINARY_DIRECTORY / "numerics_digest")


def test_native_paths_give_the_bits_of_this_numerics_version(native_digests):
    """A change to these digests must also raise kNumericsVersion, the first field."""
    assert set(native_digests.values()) == {
        "2 d8dcac238e02dbe4 fbba5e2673267695 bf916409181dff9d 68cbd97316808b2a 869d599a92e5bbe1"
        " e7319f12038d8c42"
    }


@requires_x86
def test_arm_gives_the_same_bits(native_digests):
    subprocess.run(
        ["cmake", "--build", BUILD_DIRECTORY, "--target", "build_numerics_digest_arm"], check=True
    )
    digests = read_digests("qemu-aarch64", "-cpu", "max", BINARY_DIRECTORY / "numerics_digest_arm")
    assert digests == {"arm-dot": native_digests["scalar"], "scalar": native_digests["scalar"]}


@requires_x86
@pytest.mark.parametrize(
    ("processor", "expected_paths"), [("Haswell", ["avx2", "scalar"]), ("Nehalem", ["scalar"])]
)
def test_older_processors_run_only_their_instructions(native_digests, processor, expected_paths):
    digests = read_digests("qemu-x86_64", "-cpu", processor, BINARY_DIRECTORY / "numerics_digest")
    assert digests == dict.fromkeys(expected_paths, native_digests["scalar"])


def test_environment_variable_forces_each_path(native_digests):
    for name in native_digests:
        assert json.loads(run_bench([*SHORT_RUN, "--json"], name).stdout)["kernels"] == name


def test_unknown_path_is_refused_with_the_supported_names():
    result = run_bench(SHORT_RUN, "sse2")
    assert result.returncode == 1
    assert "SEQSPLIT_KERNELS: 'sse2'" in result.stderr
    assert "scalar" in result.stderr


def test_bench_reports_each_stage_as_a_share_of_its_limit():
    report = json.loads(run_bench([*SHORT_RUN, "--json"]).stdout)
    for stage in (report["linear"], report["attention"], report["prefill"]):
        rate = stage["operation_count"] / stage["seconds"]
        assert stage["share"] == pytest.approx(rate / report["peak_operations_per_second"])
    # One full layer, 4 heads of 64, and two products of two operations for each causal pair.
    assert report["attention"]["operation_count"] == 4 * 64 * 4 * (200 * 201 // 2)
    assert "of the int8 peak" in run_bench(SHORT_RUN).stdout


def test_bench_refuses_more_tokens_than_positions():
    result = run_bench(["--tokens", "32768"])
    assert result.returncode == 1
    assert "32768 positions" in result.stderr
