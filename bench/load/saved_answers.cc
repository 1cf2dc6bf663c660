#include "saved_answers.h"

template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(nlohmann::json& out, const std::optional<T>& value) {
    if (value) out = *value;
  }
  static void from_json(const nlohmann::json& in, std::optional<T>& value) {
    value = in.is_null() ? std::nullopt : std::optional(in.get<T>());
  }
};

namespace tallybench {

// NOLINTBEGIN(misc-use-internal-linkage): the library finds these by their arguments.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Filter, min_amount, min_risk, country)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Call, type, route, ranking, k, settled, listed, filter, merchant_id,
                                                list, from_us, to_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Question, call, sure_rows, possible_rows)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Record, question, scheduled_us, attempts, timed, answered, replay_differed, text)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TrafficShape, sql, reports, seed, menu_seed, whales, lists, min_list,
                                                max_list, window_scale, menu, zone_minutes)
// NOLINTEND(misc-use-internal-linkage)

void save_answers(const std::filesystem::path& file, const LedgerShape& ledger, const TrafficShape& traffic,
                  const Records& records) {
  write_json(file, {{"ledger", ledger}, {"traffic", traffic}, {"records", records}});
}

Json check_saved_answers(const std::filesystem::path& file, CheckOptions options) {
  const Json saved = read_json(file);
  const Ledger ledger(saved.at("ledger").get<LedgerShape>());
  const Traffic traffic(ledger, saved.at("traffic").get<TrafficShape>());
  options.sample = 0;  // They are a sample already.
  return check_answers(traffic, saved.at("records").get<Records>(), options);
}

}  // namespace tallybench
