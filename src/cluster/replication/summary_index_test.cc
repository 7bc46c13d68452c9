#include "cluster/replication/summary_index.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace seqsplit {
namespace {

using google::protobuf::FieldDescriptor;

// Sets about half of all fields, so that a field that is added later is covered too.
void SetRandomFields(google::protobuf::Message& message, std::mt19937_64& random) {
  const auto& reflection = *message.GetReflection();
  for (int index = 0; index < message.GetDescriptor()->field_count(); ++index) {
    const FieldDescriptor* field = message.GetDescriptor()->field(index);
    const uint64_t value = random() >> (random() % 8 * 9);
    if (random() % 2 == 0) continue;
    if (field->is_repeated()) {
      while (field->message_type() != nullptr && random() % 4 != 0)
        SetRandomFields(*reflection.AddMessage(&message, field), random);
      continue;
    }
    switch (field->cpp_type()) {
      case FieldDescriptor::CPPTYPE_INT32:
        reflection.SetInt32(&message, field, static_cast<int32_t>(value));
        break;
      case FieldDescriptor::CPPTYPE_UINT32:
        reflection.SetUInt32(&message, field, value);
        break;
      case FieldDescriptor::CPPTYPE_INT64:
        reflection.SetInt64(&message, field, static_cast<int64_t>(value));
        break;
      case FieldDescriptor::CPPTYPE_UINT64:
        reflection.SetUInt64(&message, field, value);
        break;
      case FieldDescriptor::CPPTYPE_BOOL:
        reflection.SetBool(&message, field, true);
        break;
      case FieldDescriptor::CPPTYPE_STRING:
        reflection.SetString(&message, field,
                             std::string(value % 200, static_cast<char>(value % 128)));
        break;
      default:
        SetRandomFields(*reflection.MutableMessage(&message, field), random);
    }
  }
}

std::string DrawResponseId(std::mt19937_64& random) {
  const uint64_t number = random() % 2000 * 0x9e3779b97f4a7c15;
  const std::array ids = {fmt::format("resp_{0:016x}{0:016x}", number),
                          fmt::format("resp_{:032x}", number), fmt::format("resp_{:032X}", number),
                          fmt::format("é{}", number)};
  return ids[random() % ids.size()];
}

TEST(PackedSummariesTest, PreservesEveryFieldWhileSlotsAreReplacedAndReused) {
  std::mt19937_64 random(1);
  PackedSummaries summaries;
  std::map<SummarySlot, std::string> expected;
  for (int step = 0; step < 5000; ++step) {
    wire::RecordSummary summary;
    summary.mutable_metadata()->set_response_id(DrawResponseId(random));
    SetRandomFields(summary, random);
    const SummarySlot slot = random() % 500;
    if (!expected.contains(slot)) {
      expected[summaries.Add(summary)] = summary.SerializeAsString();
    } else if (step % 2 == 0) {
      summaries.Replace(slot, summary);
      expected[slot] = summary.SerializeAsString();
    } else {
      summaries.Erase(slot);
      expected.erase(slot);
    }
  }
  ASSERT_EQ(summaries.size(), expected.size());
  auto entry = expected.begin();
  for (const wire::RecordSummary& summary : summaries)
    ASSERT_EQ(summary.SerializeAsString(), (entry++)->second);
}

TEST(SummaryIndexTest, AgreesWithAMapAfterABulkLoadAndAfterChanges) {
  std::mt19937_64 random(1);
  PackedSummaries summaries;
  SummaryIndex index(summaries);
  std::map<std::string, wire::RecordSummary> expected;
  const auto create_summary = [&](const std::string& id) {
    wire::RecordMetadata& metadata = *expected[id].mutable_metadata();
    metadata.set_response_id(id);
    metadata.set_principal(random() % 2 == 0 ? "ann" : "bob");
    metadata.set_created_unix_ms(static_cast<int64_t>(random() % 100));
    metadata.set_prompt_key_hash(random() % 3);
    return expected[id];
  };
  const auto check_index = [&] {
    ASSERT_EQ(index.size(), expected.size());
    std::string cursor;
    for (const auto& [id, summary] : expected) {
      cursor = index.FindNext(cursor).value().metadata().response_id();
      ASSERT_EQ(cursor, id);
    }
    EXPECT_FALSE(index.FindNext(cursor));
    for (const uint64_t hash : {0, 1, 2}) {
      using Position = std::pair<int64_t, std::string>;
      const Position end(50, "resp_8");
      std::set<Position> matches;
      for (const auto& [id, summary] : expected) {
        const wire::RecordMetadata& metadata = summary.metadata();
        if (metadata.principal() == "ann" && (hash == 0 || metadata.prompt_key_hash() == hash))
          matches.emplace(metadata.created_unix_ms(), id);
      }
      matches.erase(matches.lower_bound(end), matches.end());
      wire::ListRequest request;
      request.set_principal("ann");
      request.set_prompt_key_hash(hash);
      request.mutable_cursor()->set_created_unix_ms(end.first);
      request.mutable_cursor()->set_response_id(end.second);
      std::vector<Position> visited;
      index.VisitMatches(request, [&](const wire::RecordSummary& summary) {
        visited.emplace_back(summary.metadata().created_unix_ms(),
                             summary.metadata().response_id());
        return true;
      });
      EXPECT_EQ(visited, std::vector(matches.rbegin(), matches.rend()));
    }
  };
  while (expected.size() < 1000) {
    const std::string id = DrawResponseId(random);
    if (expected.contains(id)) continue;
    const wire::RecordSummary summary = create_summary(id);
    index.StageSlot(summaries.Add(summary), summary);
  }
  index.IndexStagedSlots();
  check_index();
  for (int step = 0; step < 10'000; ++step) {
    const std::string id = DrawResponseId(random);
    const bool was_present = expected.erase(id) > 0;
    if (step % 3 == 0) {
      ASSERT_EQ(index.Erase(id), was_present);
    } else {
      index.Put(create_summary(id));
    }
  }
  check_index();
  for (const auto& [id, summary] : std::exchange(expected, {})) index.Erase(id);
  check_index();
}

}  // namespace
}  // namespace seqsplit
