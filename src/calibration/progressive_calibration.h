#pragma once

// A calibration without options. It runs in rounds, each of which gives a table that refines the
// one before. journal/self-calibration.md has the reasons for the rounds.

#include <array>
#include <functional>
#include <vector>

#include "calibration/corpus.h"
#include "calibration/selection_steps.h"
#include "calibration/stage_runner.h"
#include "engine/runtime.h"
#include "plan/calibration.h"

namespace seqsplit {

inline constexpr int kCalibrationRoundCount = 3;
inline constexpr int kShortestCalibratedLength = 1024;
inline constexpr int kLongestCalibratedLength = 16000;

struct CalibrationScope {
  std::vector<CorpusDocument> documents;
  int max_prompt_token_count = kLongestCalibratedLength;
  int max_slice_count = kSelectionSliceCount;
};

// The sum of WorkUnit::cost up to the end of each round.
using RoundCosts = std::array<double, kCalibrationRoundCount>;

// Does not run the model. Fails as Calibrator::Create does.
Result<RoundCosts> EstimateRoundCosts(Runtime& runtime, const CalibrationScope& scope);

// `round_count` is the number of completed rounds.
using TableCallback = std::function<void(int round_count, const CalibrationTable& table)>;

// `runner` must return the results of all units. A model with a built-in table keeps its steps and
// gets further measurements. If `load_selector` fails, no selection step is added, except that
// kBusy and kCancelled end the rounds.
Status RunCalibrationRounds(Runtime& runtime, StageRunner& runner, const CalibrationScope& scope,
                            const SelectorLoader& load_selector, const TableCallback& on_table);

}  // namespace seqsplit
