// Pauses a change before each of its calls in turn, while another node takes its locks over.

#include <gmock/gmock.h>

#include "library/backup_hold.h"
#include "library/test_cluster_service.h"

namespace seqsplit {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

// Two nodes, and a person with the files "old" and "new".
struct TwoNodeLibrary {
  explicit TwoNodeLibrary(bool has_backup_hold) {
    for (const auto& [name, id] : {std::pair("old", &old_id), std::pair("new", &new_id)})
      *id = other_node.StoreFile(user, {.owner_id = "ann", .name = name}, name, {}).value().id;
    if (has_backup_hold)
      RenewBackupHold(other_node.GetClient(), /*is_first_page=*/true, std::nullopt).value();
  }

  std::vector<std::string> ListNames() {
    std::vector<std::string> names;
    const std::shared_ptr<const FileTable> table = other_node.ListFiles("ann").value();
    for (const auto& [id, file] : table->files) names.push_back(file->name);
    return names;
  }

  TestClusterService cluster;
  Library paused_node{cluster, "paused"};
  Library other_node{cluster, "other"};
  const LibraryUser user{.person_id = "ann"};
  std::string old_id;
  std::string new_id;
};

// The parameter is true during a backup's hold.
class PausedChangeTest : public testing::TestWithParam<bool> {
 protected:
  using Step = std::function<void(TwoNodeLibrary&)>;

  static void RunWithEachPause(const Step& paused_change, const Step& during_pause,
                               const Step& check_outcome) {
    for (int point_index = 0;; ++point_index) {
      SCOPED_TRACE(testing::Message() << "point_index " << point_index);
      TwoNodeLibrary library(GetParam());
      library.cluster.SchedulePause(point_index, [&] { during_pause(library); });
      paused_change(library);
      if (library.cluster.CancelPause()) {
        EXPECT_GT(point_index, 10);
        EXPECT_THAT(library.ListNames(), ElementsAre("new"));
        return;
      }
      check_outcome(library);
    }
  }

  static void ReplaceOldFile(TwoNodeLibrary& library) {
    std::ignore =
        library.paused_node.ReplaceFile(library.user, "ann", library.old_id, library.new_id);
  }

  // As the deletion by a sync source, which another source prevents.
  static Status RefuseRenamedFile(const FileInfo& file) {
    if (file.name == "old") return {};
    return MakeError(ErrorCode::kConflict, "The file is renamed.");
  }

  static void ExpectRenamePrevents(const Step& deletion) {
    bool is_renamed = false;
    const auto rename_file = [&](TwoNodeLibrary& library) {
      const auto set_name = [](FileInfo& file) {
        file.name = "renamed";
        return Status();
      };
      is_renamed =
          library.other_node.UpdateFile(library.user, "ann", library.old_id, set_name).has_value();
    };
    RunWithEachPause(deletion, rename_file, [&](TwoNodeLibrary& library) {
      EXPECT_THAT(library.ListNames(), SizeIs(is_renamed ? 2 : 1));
    });
  }
};

TEST_P(PausedChangeTest, OppositeReplacementsLeaveOneFile) {
  bool is_replaced = false;
  const auto replace_new_file = [&](TwoNodeLibrary& library) {
    is_replaced =
        library.other_node.ReplaceFile(library.user, "ann", library.new_id, library.old_id)
            .has_value();
  };
  RunWithEachPause(ReplaceOldFile, replace_new_file, [&](TwoNodeLibrary& library) {
    EXPECT_THAT(library.ListNames(), ElementsAre(is_replaced ? "old" : "new"));
  });
}

// The list during the pause is also the result if the paused node never resumes.
TEST_P(PausedChangeTest, FileThatOutlastsTheDeletionOfItsSuccessorStays) {
  std::vector<std::string> expected_names;
  const auto delete_new_file = [&](TwoNodeLibrary& library) {
    EXPECT_TRUE(library.other_node.DeleteFile(library.user, "ann", library.new_id));
    expected_names = library.ListNames();
  };
  RunWithEachPause(ReplaceOldFile, delete_new_file, [&](TwoNodeLibrary& library) {
    EXPECT_EQ(library.ListNames(), expected_names);
  });
}

TEST_P(PausedChangeTest, DeletionDoesNotFollowAnUpdateThatItsHookRefuses) {
  ExpectRenamePrevents([](TwoNodeLibrary& library) {
    std::ignore =
        library.paused_node.DeleteFile(library.user, "ann", library.old_id, RefuseRenamedFile);
  });
}

TEST_P(PausedChangeTest, ReplacementDoesNotFollowAnUpdateThatItsHookRefuses) {
  ExpectRenamePrevents([](TwoNodeLibrary& library) {
    std::ignore = library.paused_node.ReplaceFile(library.user, "ann", library.old_id,
                                                  library.new_id, RefuseRenamedFile);
  });
}

INSTANTIATE_TEST_SUITE_P(BackupHold, PausedChangeTest, testing::Bool());

}  // namespace
}  // namespace seqsplit
