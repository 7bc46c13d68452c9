// Plants seeded edits in the sample contract, and expects exactly those as the changes.

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <algorithm>
#include <random>
#include <utility>

#include "base/file.h"
#include "comparison/test_support.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr int kSeedCount = 60;

std::string ReadSample() { return ReadFile(SAMPLES_DIRECTORY "/supply-agreement.txt").value(); }

std::string WrapLines(std::string text, size_t width) {
  size_t line_begin = 0;
  for (size_t offset = 0; offset < text.size(); ++offset) {
    if (text[offset] == ' ' && offset - line_begin >= width) text[offset] = '\n';
    if (text[offset] == '\n') line_begin = offset;
  }
  return text;
}

// The words are common in the contracts, but not near the edit, so its position is unambiguous.
std::string DrawWords(std::mt19937& random, std::string_view surroundings) {
  constexpr const char* kWords[] = {"not", "the",       "of",      "shall",      "any",
                                    "30",  "$5,000.00", "Buyer's", "reasonable", "zürich"};
  std::vector<std::string_view> words;
  for (const size_t word_count = 1 + random() % 6; words.size() < word_count;) {
    const char* word = kWords[random() % std::size(kWords)];
    if (!surroundings.contains(word)) words.emplace_back(word);
  }
  return fmt::to_string(fmt::join(words, " "));
}

TEST(ComparisonPropertyTest, FindsEachPlantedWordEditAndNoOther) {
  static const TextPattern kSite(R"( ([a-z]+) ([a-z]+(?: [a-z]+){0,3}) ([a-z]+) )");
  for (int seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    const std::string old_text = ReadSample();
    std::string new_text;
    std::vector<std::string> expected;
    size_t offset = 0;
    while (const auto site = kSite.FindFirstMatch(
               old_text, std::min<size_t>(offset + 60 + random() % 3000, old_text.size()))) {
      const auto [surroundings, previous_word, target, next_word, unused] = *site;
      const size_t target_offset = target.data() - old_text.data();
      new_text.append(old_text, offset, target_offset - offset);
      offset = target_offset + target.size();
      const std::string words = DrawWords(random, surroundings);
      const auto operation = random() % 3;
      if (operation == 0 && !target.ends_with(previous_word) && !target.starts_with(next_word)) {
        expected.push_back(fmt::format("deleted: {} -> ", target));
      } else if (operation == 1) {
        new_text += fmt::format("{} {}", words, target);
        expected.push_back("inserted:  -> " + words);
      } else {
        new_text += words;
        expected.push_back(fmt::format("replaced: {} -> {}", target, words));
      }
    }
    new_text.append(old_text, offset);
    ASSERT_GT(expected.size(), 10);
    ASSERT_THAT(DescribeChanges(old_text, WrapLines(new_text, 20 + random() % 100)),
                testing::ContainerEq(expected))
        << "seed " << seed;
  }
}

std::string NumberSections(std::span<const std::string_view> sections) {
  std::string text;
  for (size_t index = 0; index < sections.size(); ++index)
    text += fmt::format("{}. {}\n\n", index + 1, sections[index]);
  return text;
}

TEST(ComparisonPropertyTest, FindsEachPlantedSectionEditAndNoOther) {
  static const TextPattern kSection(R"((?m)^\d+\.\d+ ([A-Z].{100,})$)");
  constexpr size_t kSectionCount = 40;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    std::mt19937 random(seed);
    const std::string sample = ReadSample();
    std::vector<TextPattern::Match> unused_sections = kSection.FindAllMatches(sample);
    ASSERT_GT(unused_sections.size(), kSectionCount);
    const auto draw_section = [&] {
      const auto position =
          unused_sections.begin() + static_cast<int>(random() % unused_sections.size());
      const std::string_view section = (*position)[1];
      unused_sections.erase(position);
      return section;
    };
    std::vector<std::string_view> old_sections(kSectionCount);
    std::ranges::generate(old_sections, draw_section);
    // Each edit is in a quarter of its own, so no two are contiguous.
    std::array<size_t, 4> indices = {random() % 4, 12 + random() % 4, 24 + random() % 4,
                                     36 + random() % 4};
    for (auto count = random() % 24; count > 0; --count) std::ranges::next_permutation(indices);
    const auto [deleted_index, inserted_index, source_index, destination_index] = indices;

    std::vector<std::string_view> new_sections;
    std::vector<std::string> expected;
    for (size_t index = 0; index < kSectionCount; ++index) {
      if (index == inserted_index) {
        new_sections.push_back(draw_section());
        expected.push_back(
            fmt::format("inserted:  -> {}. {}", new_sections.size(), new_sections.back()));
      } else if (index == destination_index) {
        new_sections.push_back(old_sections[source_index]);
        expected.push_back(fmt::format("moved: {0}. {2} -> {1}. {2}", source_index + 1,
                                       new_sections.size(), new_sections.back()));
      } else if (index == deleted_index) {
        expected.push_back(fmt::format("deleted: {}. {} -> ", index + 1, old_sections[index]));
      }
      if (index == deleted_index || index == source_index) continue;
      new_sections.push_back(old_sections[index]);
      if (new_sections.size() != index + 1)
        expected.push_back(fmt::format("renumbered: {} -> {}", index + 1, new_sections.size()));
    }
    ASSERT_THAT(DescribeChanges(NumberSections(old_sections),
                                WrapLines(NumberSections(new_sections), 60 + random() % 60)),
                testing::ContainerEq(expected))
        << "seed " << seed;
  }
}

// Dense edits over a small vocabulary have no unique answer, but none may be lost.
TEST(ComparisonPropertyTest, SegmentsCoverBothVersionsAndUnchangedWordsAreEqual) {
  constexpr const char* kPieces[] = {" a", " b",       " c",       " The",  " not",  ".",
                                     ";",  "\n\n1. A", "\n\n2. B", "\n(a)", "\n(b)", "\f"};
  for (int seed = 0; seed < 10 * kSeedCount; ++seed) {
    std::mt19937 random(seed);
    const auto draw_piece = [&] { return kPieces[random() % std::size(kPieces)]; };
    std::vector<const char*> pieces(1 + random() % 300);
    std::ranges::generate(pieces, draw_piece);
    WordKeys keys;
    const ComparedDocument old_document(fmt::to_string(fmt::join(pieces, "")), keys);
    for (auto count = random() % 4; count > 0; --count) {
      const auto suffix = std::span(pieces).subspan(random() % pieces.size());
      std::ranges::rotate(suffix, suffix.subspan(random() % suffix.size()).begin());
    }
    for (auto count = random() % 30; count > 0; --count)
      pieces[random() % pieces.size()] = count % 3 == 0 ? "" : draw_piece();
    const ComparedDocument new_document(fmt::to_string(fmt::join(pieces, "")), keys);

    const WordSpan old_words = old_document.words;
    const WordSpan new_words = new_document.words;
    const Alignment alignment = AlignWords(old_words, new_words);
    size_t old_end = 0;
    size_t new_end = 0;
    for (const AlignedSegment& outer : alignment.segments) {
      const bool is_move = outer.type >= SegmentType::kMoveSource;
      for (const auto& [type, range, move_index] :
           is_move ? std::span(alignment.move_segments[outer.move_index]) : std::span(&outer, 1)) {
        const bool has_gap = (outer.type != SegmentType::kMoveDestination &&
                              std::exchange(old_end, range.old_end) != range.old_begin) ||
                             (outer.type != SegmentType::kMoveSource &&
                              std::exchange(new_end, range.new_end) != range.new_begin);
        const bool is_equal =
            std::ranges::equal(old_words.subspan(range.old_begin, range.GetOldSize()),
                               new_words.subspan(range.new_begin, range.GetNewSize()), {},
                               &ComparedWord::key, &ComparedWord::key);
        ASSERT_FALSE(has_gap) << "seed " << seed;
        ASSERT_EQ(is_equal, type == SegmentType::kUnchanged) << "seed " << seed;
      }
    }
    ASSERT_EQ(std::pair(old_end, new_end), std::pair(old_words.size(), new_words.size()))
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace seqsplit
