#include "plan/routing_probe.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/integer_math.h"
#include "base/json_fields.h"
#include "plan/routing_heads.h"

namespace seqsplit {
namespace {

bool FitsShape(const LinearProbe& probe, size_t head_count, int feature_count,
               const ModelShape& shape) {
  return probe.layer_count >= 1 && probe.layer_count <= shape.layer_count &&
         probe.heads.size() == head_count &&
         std::ranges::all_of(probe.heads, [&](const ProbeHead& head) {
           return std::ssize(head.weights) == feature_count;
         });
}

nlohmann::ordered_json EncodeLinearProbe(const LinearProbe& probe) {
  nlohmann::ordered_json json = {{"layer_count", probe.layer_count},
                                 {"threshold", probe.threshold},
                                 {"true_positive_rate", probe.true_positive_rate},
                                 {"false_positive_rate", probe.false_positive_rate},
                                 {"heads", nlohmann::ordered_json::array()}};
  // Release 0.3 uses a probe only if "heads" has exactly the heads that it knows.
  for (size_t index = 0; index < probe.heads.size(); ++index) {
    json[index < kRequestHeadCount ? "heads" : "whole_document_heads"].push_back(
        EncodeProbeHead(probe.heads[index]));
  }
  return json;
}

LinearProbe DecodeLinearProbe(const JsonFields& fields) {
  LinearProbe probe{.layer_count = fields.Get<int>("layer_count"),
                    .threshold = fields.Get<double>("threshold"),
                    .true_positive_rate = fields.Get<double>("true_positive_rate"),
                    .false_positive_rate = fields.Get<double>("false_positive_rate")};
  for (const JsonFields& head : fields.GetObjects("heads"))
    probe.heads.push_back(DecodeProbeHead(head));
  if (fields.Contains("whole_document_heads")) {
    for (const JsonFields& head : fields.GetObjects("whole_document_heads"))
      probe.heads.push_back(DecodeProbeHead(head));
  }
  return probe;
}

}  // namespace

double ProbeHead::ComputeLogit(std::span<const float> features) const {
  double sum = 0;
  for (size_t index = 0; index < weights.size(); ++index)
    sum += weights[index] * double{features[index]};
  return weight_scale * sum + bias;
}

bool RoutingProbe::IsUsable(const ModelShape& shape) const {
  const size_t head_count = request_probe.heads.size() > kRequestHeadCount
                                ? kRequestHeadCount + kWholeDocumentHeadCount
                                : kRequestHeadCount;
  return FitsShape(request_probe, head_count, CountRequestFeatures(shape), shape) &&
         FitsShape(line_probe, kLineHeadCount, CountLineFeatures(shape), shape);
}

RoutingProbe BuildEmptyRoutingProbe(const ModelShape& shape) {
  // journal/request-routing.md compares the depths.
  return {.request_probe = {.layer_count = DivideRoundingUp(shape.layer_count, 2)},
          .line_probe = {.layer_count = DivideRoundingUp(shape.layer_count, 7)}};
}

RoutingProbe BuildTimingRoutingProbe(const ModelShape& shape) {
  RoutingProbe probe = BuildEmptyRoutingProbe(shape);
  const auto build_negative_head = [](int feature_count) {
    return ProbeHead{.weights = std::vector<int16_t>(feature_count), .bias = -1};
  };
  probe.request_probe.heads.assign(kRequestHeadCount,
                                   build_negative_head(CountRequestFeatures(shape)));
  probe.request_probe.heads[kPassagesHead].bias = 1;
  probe.request_probe.threshold = 2;
  probe.line_probe.heads.assign(kLineHeadCount, build_negative_head(CountLineFeatures(shape)));
  probe.line_probe.heads[kDocumentHead].bias = 1;
  return probe;
}

nlohmann::ordered_json EncodeProbeHead(const ProbeHead& head) {
  return {{"bias", head.bias},
          {"weight_scale", head.weight_scale},
          {"weights", EncodeHex(ViewAsBytes(std::span(head.weights)))}};
}

ProbeHead DecodeProbeHead(const JsonFields& fields) {
  ProbeHead head{.weight_scale = fields.Get<double>("weight_scale"),
                 .bias = fields.Get<double>("bias")};
  const std::optional<std::string> bytes = DecodeHex(fields.Get<std::string>("weights"));
  if (!bytes || bytes->size() % sizeof(int16_t) != 0) {
    fields.Reject("weights", "must be little-endian 16-bit integers in hexadecimal");
    return head;
  }
  head.weights.resize(bytes->size() / sizeof(int16_t));
  std::ranges::copy(*bytes, reinterpret_cast<char*>(head.weights.data()));
  return head;
}

nlohmann::ordered_json EncodeRoutingProbe(const RoutingProbe& probe) {
  return {{"feature_version", kProbeFeatureVersion},
          {"request_probe", EncodeLinearProbe(probe.request_probe)},
          {"line_probe", EncodeLinearProbe(probe.line_probe)}};
}

std::shared_ptr<const RoutingProbe> DecodeRoutingProbe(const JsonFields& fields) {
  if (fields.Get<int>("feature_version") != kProbeFeatureVersion) return nullptr;
  return std::make_shared<const RoutingProbe>(
      RoutingProbe{DecodeLinearProbe(fields.GetObject("request_probe")),
                   DecodeLinearProbe(fields.GetObject("line_probe"))});
}

}  // namespace seqsplit
