#include <gtest/gtest.h>

#include <atomic>

#include "kernels/kernel_table.h"
#include "kernels/seven_bit_kernels.h"
#include "kernels/test_support.h"

namespace seqsplit {
namespace {

// A SwiGLU product with seeded operands.
class GatedProduct {
 public:
  GatedProduct(ThreadPool& pool, int row_count, const PackedShape& shape,
               int seven_bit_row_count = 0)
      : pool_(pool),
        gate_(PackWeights(shape, 1)),
        up_(PackWeights(shape, 2)),
        values_(row_count * shape.output_count),
        output_(values_.data(), row_count, shape.output_count) {
    const std::vector<float> input = GenerateNormalValues(row_count * shape.input_count, 3);
    input_.SetPrecisions(std::vector(seven_bit_row_count, RowPrecision::kSevenBits));
    input_.Quantize(pool, {input.data(), row_count, shape.input_count});
    EXPECT_TRUE(MultiplyOnPool());
    expected_values_ = values_;
    std::ranges::fill(values_, 0.0F);
  }

  bool MultiplyOnPool() {
    return MultiplyGated(pool_, input_, gate_.GetMatrix(), up_.GetMatrix(), output_);
  }

  LinearTask GetTask() const {
    return {.input_codes = input_.GetCodes(),
            .input_scales = input_.GetScales().data(),
            .row_terms = input_.GetRowTerms().data(),
            .weights = &up_.GetMatrix(),
            .gate = &gate_.GetMatrix(),
            .end_panel = GetPanelCount(up_.GetMatrix().shape),
            .output = output_};
  }

  // Also clears the output.
  void ExpectUnchangedOutput() {
    EXPECT_TRUE(GetBitPatterns(values_) == GetBitPatterns(expected_values_));
    std::ranges::fill(values_, 0.0F);
  }

  void FlipWeightBit(size_t offset) {
    const_cast<std::byte*>(gate_.GetMatrix().data)[offset] ^= std::byte{4};
  }

 private:
  OwnedPackedMatrix PackWeights(const PackedShape& shape, uint64_t seed) {
    const std::vector<float> weights =
        GenerateNormalValues(shape.output_count * shape.input_count, seed);
    return {pool_, {weights.data(), shape.output_count, shape.input_count}, shape.format};
  }

  ThreadPool& pool_;
  OwnedPackedMatrix gate_;
  OwnedPackedMatrix up_;
  QuantizedActivations input_;
  std::vector<float> values_;
  MatrixView<float> output_;
  std::vector<float> expected_values_;
};

// One task for each panel.
struct PanelTasks final : InterleavedTasks {
  explicit PanelTasks(const LinearTask& whole) : task(whole), panel_count(whole.end_panel) {}

  const LinearTask* ClaimTask() override {
    task.first_panel = static_cast<int>(checksum_results.size());
    task.end_panel = task.first_panel + 1;
    return task.first_panel < panel_count ? &task : nullptr;
  }
  void FinishTask(bool is_intact) override { checksum_results.push_back(is_intact); }

  LinearTask task;
  int panel_count;
  std::vector<bool> checksum_results;
};

template <typename Function>
void RunOnInterleavingInstructionSets(const Function& function) {
  ComputeOnEveryInstructionSet([&] {
    SCOPED_TRACE(GetInstructionSetName(GetInstructionSet()));
    if (CanInterleaveProducts()) function();
    return std::vector<float>();
  });
}

TEST(InterleavedProductTest, BothProductsKeepTheirBits) {
  ThreadPool pool(1);
  RunOnInterleavingInstructionSets([&] {
    GatedProduct foreground(pool, 101, {70, 1088});
    // The last shape's panel outlasts the foreground task on the wider instruction sets.
    for (const PackedShape& shape :
         {PackedShape{100, 576}, PackedShape{64, 1024, WeightFormat::kInt4},
          PackedShape{128, 512, WeightFormat::kInt5}, PackedShape{3, 12800}}) {
      for (const int row_count : {1, 2, 7}) {
        GatedProduct interleaved(pool, row_count, shape);
        PanelTasks tasks(interleaved.GetTask());
        EXPECT_TRUE(GetKernelTable().multiply_interleaved_panels(foreground.GetTask(), tasks));
        EXPECT_EQ(tasks.checksum_results, std::vector<bool>(tasks.panel_count, true));
        foreground.ExpectUnchangedOutput();
        interleaved.ExpectUnchangedOutput();
      }
    }
  });
}

TEST(InterleavedProductTest, SevenBitForegroundInterleavesEveryTask) {
  ThreadPool pool(1);
  RunOnInterleavingInstructionSets([&] {
    for (int index = 0; index < std::ssize(ListSevenBitKernels()); ++index) {
      ForceSevenBitKernel(index);
      GatedProduct foreground(pool, 101, {70, 1088}, /*seven_bit_row_count=*/101);
      for (const int row_count : {1, 7}) {
        GatedProduct interleaved(pool, row_count, {100, 576});
        PanelTasks tasks(interleaved.GetTask());
        EXPECT_TRUE(GetSelectedSevenBitKernel().multiply_panels(foreground.GetTask(), &tasks));
        EXPECT_EQ(tasks.checksum_results, std::vector<bool>(tasks.panel_count, true));
        foreground.ExpectUnchangedOutput();
        interleaved.ExpectUnchangedOutput();
      }
    }
  });
}

TEST(InterleavedProductTest, EachProductReportsItsOwnMemoryError) {
  ThreadPool pool(1);
  RunOnInterleavingInstructionSets([&] {
    GatedProduct foreground(pool, 96, {128, 1024});
    GatedProduct interleaved(pool, 1, {128, 1024});
    for (const size_t offset : {8, 1000, 40000, 66000}) {
      for (GatedProduct* damaged : {&foreground, &interleaved}) {
        damaged->FlipWeightBit(offset);
        PanelTasks tasks(interleaved.GetTask());
        EXPECT_EQ(GetKernelTable().multiply_interleaved_panels(foreground.GetTask(), tasks),
                  damaged != &foreground);
        EXPECT_EQ(tasks.checksum_results, (std::vector<bool>{damaged != &interleaved, true}));
        damaged->FlipWeightBit(offset);
      }
    }
  });
}

TEST(InterleavedProductTest, BackgroundTaskAndForegroundShareThreads) {
  for (const auto [thread_count, foreground_seven_bit_count, background_seven_bit_count] :
       {std::array{2, 0, 0}, {4, 0, 0}, {4, 150, 0}, {2, 200, 1}}) {
    ThreadPool pool(thread_count);
    GatedProduct foreground(pool, 200, {1024, 1024}, foreground_seven_bit_count);
    GatedProduct background(pool, 1, {2048, 1024}, background_seven_bit_count);
    std::atomic<int> foreground_count = 0;
    pool.SetBackgroundThreadCount(thread_count / 2);
    pool.StartBackgroundTask([&] {
      pool.SetInterleaving(true);
      for (int count = 0; count < 20 || foreground_count < 20; ++count) {
        EXPECT_TRUE(background.MultiplyOnPool());
        background.ExpectUnchangedOutput();
      }
    });
    for (; pool.HasBackgroundTask(); ++foreground_count) {
      EXPECT_TRUE(foreground.MultiplyOnPool());
      foreground.ExpectUnchangedOutput();
    }
    EXPECT_FALSE(pool.IsInterleaving());
  }
}

}  // namespace
}  // namespace seqsplit
