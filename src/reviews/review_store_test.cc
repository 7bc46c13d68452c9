#include "reviews/review_store.h"

#include <gtest/gtest.h>

#include "library/test_cluster_service.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// Writes `next` as the page's Edit does, unless that removes a verdict of `previous`.
Status WriteReview(const ReviewStore& store, const Review& previous, const Review& next) {
  const auto build_definition = [&](const StoredDefinition*) -> Result<json> {
    SEQSPLIT_ASSIGN_OR_RETURN(const int64_t count, store.CountRemovedVerdicts(previous, next));
    if (count > 0) return MakeError(ErrorCode::kConflict, "The edit removes a verdict.");
    return Result<json>(std::in_place, next);
  };
  return store.RunCellRemoval(next.id, [&]() -> Status {
    SEQSPLIT_RETURN_IF_ERROR(
        store.WriteDefinition(kReviewPurpose, next.id, std::nullopt, build_definition));
    return {};
  });
}

TEST(ReviewStoreTest, PausedEditRemovesNoVerdictThatWasConfirmedMeanwhile) {
  Review edited;
  edited.id = "rev_1";
  edited.documents.emplace_back().id = "row";
  Review review = edited;
  review.columns.emplace_back().id = "column";
  const std::string cell_id = FormatCellId(review.documents[0], review.columns[0]);
  const json verdict = {{"id", FormatVerdictId(cell_id)}, {"type", "verdict"}, {"verdict", "pass"}};
  int confirmed_count = 0;
  for (int point_index = 0;; ++point_index) {
    SCOPED_TRACE(testing::Message() << "point_index " << point_index);
    TestClusterService cluster;
    Library paused_node(cluster, "paused");
    Library other_node(cluster, "other");
    const ReviewStore store(other_node, {.person_id = "ann"}, "ann");
    ASSERT_TRUE(WriteReview(store, review, review));
    bool is_confirmed = false;
    cluster.SchedulePause(point_index, [&] {
      EXPECT_TRUE(store.AddRevisedResult(review.id, verdict, [](const json&) { return Status(); }));
      is_confirmed = store.ConfirmVerdict(review, cell_id).has_value();
    });
    std::ignore =
        WriteReview(ReviewStore(paused_node, {.person_id = "ann"}, "ann"), review, edited);
    if (cluster.CancelPause()) break;
    const json content = store.ReadDefinition(kReviewPurpose, review.id).value().content;
    EXPECT_EQ(HasCell(content.get<Review>(), cell_id), is_confirmed);
    confirmed_count += is_confirmed;
  }
  EXPECT_GT(confirmed_count, 10);
}

}  // namespace
}  // namespace seqsplit
