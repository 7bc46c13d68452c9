"""Plots agreement and bytes: seqsplit plans --json | python plot_calibration.py OUTPUT.png"""

import argparse
import json
import sys
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure

Step = dict[str, Any]


def plot_accuracy(axes: Axes, steps: list[Step], token_count: int, slice_count: int) -> None:
    for index, step in enumerate(steps):
        points = [
            (point["accuracy"], point["accuracy_lower_bound"], point["accuracy_upper_bound"])
            for point in step["measurements"]
            if (point["prompt_token_count"], point["slice_count"]) == (token_count, slice_count)
        ]
        if step["name"] == "lossless":
            points = [(1, 1, 1)]
        for accuracy, lower_bound, upper_bound in points:
            margins = [[100 * (accuracy - lower_bound)], [100 * (upper_bound - accuracy)]]
            axes.errorbar([100 * accuracy], [index], xerr=margins, fmt="o", markersize=4, color="k")
            axes.annotate(
                f"{accuracy:.1%}", (100 * accuracy, index - 0.2), ha="center", fontsize="small"
            )
    axes.set_xlabel(f"Token agreement (%), {token_count:,} tokens in {slice_count} slices")
    axes.grid(axis="x", alpha=0.3)


def plot_bytes(axes: Axes, steps: list[Step]) -> None:
    totals = [0.0] * len(steps)
    for kind in steps[0]["slice_bytes"]:
        megabytes = [step["slice_bytes"][kind] / 1e6 for step in steps]
        axes.barh([step["name"] for step in steps], megabytes, left=totals, label=kind)
        totals = [total + size for total, size in zip(totals, megabytes, strict=True)]
    for index, total in enumerate(totals):
        axes.annotate(f" {total:.1f}", (total, index), va="center", fontsize="small")
    axes.set_xlim(0, 1.12 * max(totals))
    axes.set_xlabel("MB sent by a 2,000-token slice")
    axes.invert_yaxis()
    axes.legend(title="Kind of row")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path")
    parser.add_argument("--tokens", type=int, default=12000)
    parser.add_argument("--slices", type=int, default=6)
    arguments = parser.parse_args()
    steps = sorted(
        json.load(sys.stdin)["steps"], key=lambda step: sum(step["slice_bytes"].values())
    )
    figure = Figure(figsize=(9, 3.6), layout="constrained")
    bytes_axes = figure.add_subplot(1, 2, 1)
    accuracy_axes = figure.add_subplot(1, 2, 2, sharey=bytes_axes)
    accuracy_axes.tick_params(labelleft=False)
    plot_bytes(bytes_axes, steps)
    plot_accuracy(accuracy_axes, steps, arguments.tokens, arguments.slices)
    figure.savefig(arguments.output_path, dpi=110)


if __name__ == "__main__":
    main()
