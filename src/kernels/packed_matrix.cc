#include "kernels/packed_matrix.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <vector>

#include "base/integer_math.h"
#include "kernels/checksum.h"
#include "kernels/layouts.h"
#include "kernels/row_operations.h"

namespace seqsplit {
namespace {

constexpr int kMaxNibble = 15;

using GroupCodes = std::span<int8_t, kInt4GroupDepth>;

// The levels minimum + nibble * multiplier, all within [-kMaxCode, kMaxCode].
struct Int4Grid {
  int multiplier = 1;
  int minimum = 0;

  int FindNibble(int code) const {
    const float position = static_cast<float>(code - minimum) * (1.0F / multiplier) + 0.5F;
    return std::clamp(static_cast<int>(position), 0, kMaxNibble);
  }
  int RoundCode(int code) const { return minimum + FindNibble(code) * multiplier; }
};

// Returns the grid with the least squared error among a few that span about the codes' range.
Int4Grid FitInt4Grid(GroupCodes codes) {
  const auto [lowest, highest] = std::ranges::minmax(codes);
  const int spanning_multiplier = DivideRoundingUp(highest - lowest, kMaxNibble);
  Int4Grid best_grid;
  int best_error = std::numeric_limits<int>::max();
  for (int reduction = 0; reduction < 3; ++reduction) {
    const int multiplier =
        std::clamp(spanning_multiplier - reduction, 1, 2 * kMaxCode / kMaxNibble);
    const int width = kMaxNibble * multiplier;
    for (int shift = -1; shift <= 1; ++shift) {
      const int minimum = (lowest + highest - width) / 2 + shift * (multiplier + 1) / 3;
      const Int4Grid grid{multiplier, std::clamp(minimum, -kMaxCode, kMaxCode - width)};
      int error = 0;
      for (const int8_t code : codes) {
        const int difference = code - grid.RoundCode(code);
        error += difference * difference;
      }
      if (error < best_error) {
        best_error = error;
        best_grid = grid;
      }
    }
  }
  return best_grid;
}

// Also replaces `codes` by the codes that the column expands to.
void WriteInt4Column(std::span<int8_t> codes, int column, Int4GroupPair* pairs) {
  for (size_t index = 0; index < codes.size() / kInt4GroupDepth; ++index) {
    const GroupCodes group_codes = codes.subspan(index * kInt4GroupDepth).first<kInt4GroupDepth>();
    const Int4Grid grid = FitInt4Grid(group_codes);
    Int4GroupPair& pair = pairs[index / 2];
    const size_t half = index % 2;
    pair.grids[column][2 * half] = static_cast<int8_t>(grid.multiplier);
    pair.grids[column][2 * half + 1] = static_cast<int8_t>(grid.minimum);
    for (int depth = 0; depth < kInt4GroupDepth; ++depth) {
      pair.nibbles[depth / kStepDepth][column * kStepDepth + depth % kStepDepth] |=
          grid.FindNibble(group_codes[depth]) << (4 * half);
      group_codes[depth] = static_cast<int8_t>(grid.RoundCode(group_codes[depth]));
    }
  }
}

void PackPanel(const PackedShape& shape, const WeightRowReader& read_row, int first_output,
               std::byte* panel) {
  std::memset(panel, 0, GetPanelByteCount(shape));
  auto* header = reinterpret_cast<PanelHeader*>(panel);
  std::vector<float> row(shape.input_count);
  std::vector<int8_t> codes(shape.input_count);
  for (int column = 0; column < kPanelWidth; ++column) {
    if (first_output + column < shape.output_count) {
      read_row(first_output + column, row);
    } else {
      std::ranges::fill(row, 0.0F);
    }
    RotateHadamard(row);
    header->scales[column] = QuantizeRow(row, codes);
    if (shape.format == WeightFormat::kInt8) {
      WritePanelColumn(codes, column, reinterpret_cast<int8_t*>(header + 1));
    } else {
      WriteInt4Column(codes, column, reinterpret_cast<Int4GroupPair*>(header + 1));
    }
    header->offset_corrections[column] = ComputeOffsetCorrection(codes);
  }
  header->checksum = -SumWords(panel, GetPanelByteCount(shape));
}

}  // namespace

size_t PackedShape::GetByteCount() const { return GetPanelCount(*this) * GetPanelByteCount(*this); }

PackedMatrix PackedMatrix::SliceOutputs(int first_output, int output_count) const {
  return {{output_count, shape.input_count, shape.format},
          data + first_output / kPanelWidth * GetPanelByteCount(shape)};
}

bool PackedMatrix::IsIntact() const {
  const size_t panel_byte_count = GetPanelByteCount(shape);
  for (int panel = 0; panel < GetPanelCount(shape); ++panel) {
    if (SumWords(data + panel * panel_byte_count, panel_byte_count) != 0) return false;
  }
  return true;
}

PackedMatrix PackMatrix(ThreadPool& pool, const PackedShape& shape, const WeightRowReader& read_row,
                        std::span<std::byte> destination) {
  pool.ParallelFor(GetPanelCount(shape), [&](int panel) {
    PackPanel(shape, read_row, panel * kPanelWidth, &destination[panel * GetPanelByteCount(shape)]);
  });
  return {.shape = shape, .data = destination.data()};
}

}  // namespace seqsplit
