#include "cluster/zones/zone_setting.h"

#include <charconv>

namespace seqsplit {
namespace {

constexpr std::string_view kChannelPrefix = "wifi:";
constexpr size_t kMaxNameLength = 64;
constexpr double kMaxMegabitsPerSecond = 1e6;

}  // namespace

Result<NodeTopology> ParseZoneSetting(std::span<const std::string> values) {
  NodeTopology topology;
  if (values.size() == 1 && values.front() == "none") return topology;
  for (const std::string& value : values) {
    const bool is_channel = value.starts_with(kChannelPrefix);
    Zone& zone = is_channel ? topology.channel : topology.site;
    if (!zone.name.empty() || value == "none") {
      return MakeError(ErrorCode::kInvalidArgument,
                       "zone \"{}\" conflicts with another value: give \"none\" alone, or at most "
                       "one NAME and one wifi:NAME",
                       value);
    }
    const std::string_view text =
        std::string_view(value).substr(is_channel ? kChannelPrefix.size() : 0);
    zone.name = text.substr(0, text.find('='));
    const bool is_name_valid = std::ranges::all_of(zone.name, [](unsigned char character) {
      return std::isalnum(character) != 0 ||
             std::string_view("._-").contains(static_cast<char>(character));
    });
    if (!is_name_valid || zone.name.empty() || zone.name.size() > kMaxNameLength) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "zone \"{}\" must be [wifi:]NAME[=MBIT], with a NAME of 1 to {} ASCII "
                       "letters, digits, '.', '_' or '-'",
                       value, kMaxNameLength);
    }
    if (zone.name.size() == text.size()) continue;
    double megabit_count = 0;
    const char* end = text.data() + text.size();
    const bool is_rate_valid =
        std::from_chars(text.data() + zone.name.size() + 1, end, megabit_count).ptr == end &&
        megabit_count >= 1 && megabit_count <= kMaxMegabitsPerSecond;
    if (!is_rate_valid) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the MBIT of zone \"{}\" must be a number from 1 to {:.0f}", value,
                       kMaxMegabitsPerSecond);
    }
    zone.bits_per_second = megabit_count * 1e6;
  }
  return topology;
}

}  // namespace seqsplit
